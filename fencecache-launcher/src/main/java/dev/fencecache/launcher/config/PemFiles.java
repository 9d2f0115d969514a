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
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;

/** Encodes PEM files, and creates TLS contexts from them for the JDK's HTTP server and client. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns a context that presents the certificate chain. */
  public static SSLContext createServerContext(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = readCertificates(certificateFile);
      return buildContext(
          SslContextBuilder.forServer(readPrivateKey(keyFile, chain.getFirst()), chain));
    } catch (GeneralSecurityException e) {
      throw createInvalidFileError(keyFile, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a context that trusts only the authorities in the file. */
  public static SSLContext createClientContext(Path authorityFile) {
    return buildContext(
        SslContextBuilder.forClient().trustManager(readCertificates(authorityFile)));
  }

  static String encode(String label, byte[] contents) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(contents), label);
  }

  private static SSLContext buildContext(SslContextBuilder builder) {
    try {
      // The key store stays in memory, and JKS avoids the slow key derivation of PKCS #12.
      return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).keyStoreType("JKS").build())
          .context();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
