package dev.fencecache.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads certificates and keys from PEM files with the JDK alone. */
public final class PemReader {
  private static final Pattern PRIVATE_KEY =
      Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

  private PemReader() {}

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

  public static PrivateKey readPrivateKey(Path file, X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY.matcher(Files.readString(file));
    if (!matcher.find()) {
      throw new IllegalArgumentException(
          "file=" + file + " must hold an unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
    }
    return KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
        .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
  }

  public static IllegalArgumentException createInvalidFileError(
      Path file, GeneralSecurityException cause) {
    return new IllegalArgumentException(
        "file=" + file + " is invalid: " + cause.getMessage(), cause);
  }
}
