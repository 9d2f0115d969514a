package dev.fencecache.launcher.config;

import static dev.fencecache.transport.PemReader.createInvalidFileError;
import static dev.fencecache.transport.PemReader.readCertificates;
import static dev.fencecache.transport.PemReader.readPrivateKey;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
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
import javax.net.ssl.TrustManager;

/** Encodes PEM files, and creates TLS contexts from them for the JDK's HTTP server and client. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns a context that presents the certificate chain. */
  public static SSLContext createServerContext(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readCertificates(certificateFile);
      // Netty's builder would first test itself with PKCS #12, which takes 5% of a node's start.
      char[] password = {};
      KeyStore keys = KeyStore.getInstance("JKS");
      keys.load(null, password);
      keys.setKeyEntry(
          "node",
          readPrivateKey(keyFile, chain.getFirst()),
          password,
          chain.toArray(X509Certificate[]::new));
      var factory = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      factory.init(keys, password);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(factory.getKeyManagers(), new TrustManager[0], null);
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
      return ((JdkSslContext)
              SslContextBuilder.forClient()
                  .trustManager(readCertificates(authorityFile))
                  .sslProvider(SslProvider.JDK)
                  .keyStoreType("JKS")
                  .build())
          .context();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String encode(String label, byte[] contents) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents), label);
  }
}
