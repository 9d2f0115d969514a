package dev.fencecache.launcher.config;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Reads certificates and keys from PEM files, for the JDK's HTTP server and client. */
public final class PemFiles {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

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

  /** Returns the file's certificates, of which there is at least one. */
  public static List<X509Certificate> readCertificates(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IllegalArgumentException("file=" + file + " holds no certificate");
      }
      return certificates;
    } catch (GeneralSecurityException e) {
      throw createInvalidFileError(file, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static PrivateKey readPrivateKey(Path file, X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY.matcher(Files.readString(file));
    if (!matcher.find()) {
      throw new IllegalArgumentException(
          "file=" + file + " must hold an unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
    }
    return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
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

  private static IllegalArgumentException createInvalidFileError(
      Path file, GeneralSecurityException cause) {
    return new IllegalArgumentException(
        "file=" + file + " is invalid: " + cause.getMessage(), cause);
  }
}
