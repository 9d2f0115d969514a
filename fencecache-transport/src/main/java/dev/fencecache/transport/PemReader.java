package dev.fencecache.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.RSAKey;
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

  /** Returns the key in {@code file}, which must be the key of {@code certificate}. */
  public static PrivateKey readPrivateKey(Path file, X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY.matcher(Files.readString(file));
    if (!matcher.find()) {
      throw new IllegalArgumentException(
          "file=" + file + " must hold an unencrypted PKCS #8 key (BEGIN PRIVATE KEY)");
    }
    PrivateKey key =
        KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
            .generatePrivate(
                new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1))));
    if (!isKeyPair(key, certificate.getPublicKey())) {
      throw new IllegalArgumentException(
          "file="
              + file
              + " does not hold the key of the certificate with serial_number="
              + certificate.getSerialNumber().toString(16));
    }
    return key;
  }

  public static IllegalArgumentException createInvalidFileError(
      Path file, GeneralSecurityException cause) {
    return new IllegalArgumentException(
        "file=" + file + " is invalid: " + cause.getMessage(), cause);
  }

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey)
      throws GeneralSecurityException {
    if (privateKey instanceof RSAKey privateRsa && publicKey instanceof RSAKey publicRsa) {
      return privateRsa.getModulus().equals(publicRsa.getModulus());
    }
    String algorithm = publicKey.getAlgorithm();
    Signature signer =
        Signature.getInstance(algorithm.equals("EC") ? "SHA256withECDSA" : algorithm);
    signer.initSign(privateKey);
    signer.update((byte) 0);
    byte[] signature = signer.sign();
    signer.initVerify(publicKey);
    signer.update((byte) 0);
    return signer.verify(signature);
  }
}
