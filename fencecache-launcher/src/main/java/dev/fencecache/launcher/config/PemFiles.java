package dev.fencecache.launcher.config;

import static dev.fencecache.transport.PemReader.createInvalidFileError;
import static dev.fencecache.transport.PemReader.readCertificates;
import static dev.fencecache.transport.PemReader.readPrivateKey;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Encodes PEM files, and creates TLS contexts from them for the JDK's HTTP server and client. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns a context that presents the certificate chain. */
  public static SSLContext createServerContext(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readCertificates(certificateFile);
      KeyStore store = createKeyStore();
      store.setKeyEntry(
          "node",
          readPrivateKey(keyFile, chain.getFirst()),
          new char[0],
          chain.toArray(X509Certificate[]::new));
      KeyManagerFactory factory =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(store, new char[0]);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(factory.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw createInvalidFileError(keyFile, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a context that trusts only the authorities in the file. */
  public static SSLContext createClientContext(Path authorityFile) {
    try {
      KeyStore store = createKeyStore();
      for (X509Certificate authority : readCertificates(authorityFile)) {
        store.setCertificateEntry("authority-" + store.size(), authority);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw createInvalidFileError(authorityFile, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String encode(String label, byte[] contents) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents), label);
  }

  // The store stays in memory, and JKS avoids the slow key derivation of PKCS #12.
  private static KeyStore createKeyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
