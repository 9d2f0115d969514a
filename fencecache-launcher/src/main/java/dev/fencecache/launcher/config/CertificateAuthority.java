package dev.fencecache.launcher.config;

import dev.fencecache.transport.PemReader;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** The cluster's private certificate authority. Keys are ECDSA P-256, in PKCS #8 PEM files. */
record CertificateAuthority(Secrets secrets) {
  private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
  private static final Duration NODE_VALIDITY = Duration.ofDays(5 * 365);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(7);

  /**
   * Issues a certificate to each member that has none, creating the authority on first use. With
   * the authority's key, it also replaces a certificate for another host.
   */
  void issueMissing(List<MemberConfig> members) {
    List<MemberConfig> uncertifiedMembers =
        members.stream()
            .filter(member -> !Files.exists(secrets.getCertificateFile(member.id())))
            .toList();
    if (!Files.exists(secrets.getAuthorityCertificateFile())
        && (Files.exists(secrets.getAuthorityKeyFile())
            || uncertifiedMembers.size() < members.size())) {
      throw new IllegalArgumentException(
          "file=%s does not exist; restore it, or for a new authority also delete ca.key and every node's certificate"
              .formatted(secrets.getAuthorityCertificateFile()));
    }
    issueCertificates(uncertifiedMembers);
    if (hasAuthorityKey()) {
      members.forEach(this::certifyHost);
    }
  }

  /** Issues a certificate to the member, unless it has one for its host. */
  void certifyHost(MemberConfig member) {
    if (!hasCertificateForHost(member)) {
      issueCertificates(List.of(member));
    }
  }

  /** Throws if {@link #certifyHost} would lack a file. Changes nothing. */
  void checkCertifiable(MemberConfig member) {
    boolean canIssue = hasAuthorityKey();
    if (!hasCertificateForHost(member) && !canIssue) {
      throw new IllegalArgumentException(
          "node_id=%s has no certificate and key for host=%s, and ca.key is missing or does not match ca.pem; supply %s and %s"
              .formatted(
                  member.id(),
                  member.host(),
                  secrets.getCertificateFile(member.id()),
                  secrets.getKeyFile(member.id())));
    }
  }

  private boolean hasAuthorityKey() {
    return hasMatchingKey(
        secrets.getAuthorityKeyFile(),
        PemReader.readCertificates(secrets.getAuthorityCertificateFile()).getFirst());
  }

  private boolean hasCertificateForHost(MemberConfig member) {
    Path file = secrets.getCertificateFile(member.id());
    if (!Files.exists(file)) {
      return false;
    }
    X509Certificate certificate = PemReader.readCertificates(file).getFirst();
    try {
      Collection<List<?>> names = certificate.getSubjectAlternativeNames();
      return names != null
          && names.stream()
              .anyMatch(name -> matchesHost(String.valueOf(name.get(1)), member.host()))
          && hasMatchingKey(secrets.getKeyFile(member.id()), certificate);
    } catch (GeneralSecurityException e) {
      throw PemReader.createInvalidFileError(file, e);
    }
  }

  private static boolean matchesHost(String name, String host) {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    return address == null
        ? name.equalsIgnoreCase(host) || name.equalsIgnoreCase(host.replaceFirst("^[^.]+", "*"))
        : Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name));
  }

  private static boolean hasMatchingKey(Path keyFile, X509Certificate certificate) {
    try {
      var _ = PemReader.readPrivateKey(keyFile, certificate);
      return true;
    } catch (GeneralSecurityException | IOException | IllegalArgumentException e) {
      return false;
    }
  }

  private void issueCertificates(List<MemberConfig> members) {
    try {
      if (!Files.exists(secrets.getAuthorityCertificateFile())) {
        createAuthority();
      }
      for (MemberConfig member : members) {
        issueCertificate(member);
      }
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(
          "cannot issue certificates in directory=" + secrets.directory() + ": " + e.getMessage(),
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void createAuthority()
      throws GeneralSecurityException, IOException, OperatorCreationException {
    KeyPair keys = generateKeys();
    var name = new X500Name("CN=fencecache CA " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        startCertificate(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    writeKey(secrets.getAuthorityKeyFile(), keys.getPrivate());
    writeCertificate(secrets.getAuthorityCertificateFile(), builder, keys.getPrivate());
  }

  private void issueCertificate(MemberConfig member)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    X509Certificate authority =
        PemReader.readCertificates(secrets.getAuthorityCertificateFile()).getFirst();
    PrivateKey authorityKey = PemReader.readPrivateKey(secrets.getAuthorityKeyFile(), authority);
    KeyPair keys = generateKeys();
    GeneralName[] names =
        (member.isLoopbackOnly() ? Stream.of(member.host(), "localhost") : Stream.of(member.host()))
            .distinct()
            .map(
                host ->
                    new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(host) == null
                            ? GeneralName.dNSName
                            : GeneralName.iPAddress,
                        host))
            .toArray(GeneralName[]::new);
    X500Name issuer = X500Name.getInstance(authority.getSubjectX500Principal().getEncoded());
    X509v3CertificateBuilder builder =
        startCertificate(issuer, new X500Name("CN=" + member.id()), keys.getPublic(), NODE_VALIDITY)
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    writeKey(secrets.getKeyFile(member.id()), keys.getPrivate());
    writeCertificate(secrets.getCertificateFile(member.id()), builder, authorityKey);
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder startCertificate(
      X500Name issuer, X500Name subject, PublicKey key, Duration validity)
      throws GeneralSecurityException, IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
  }

  private static void writeKey(Path file, PrivateKey key) {
    Secrets.writePrivateFile(file, PemFiles.encode("PRIVATE KEY", key.getEncoded()));
  }

  private static void writeCertificate(
      Path file, X509v3CertificateBuilder builder, PrivateKey signingKey)
      throws IOException, OperatorCreationException {
    byte[] certificate =
        builder
            .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey))
            .getEncoded();
    FileOperations.replaceFile(file, PemFiles.encode("CERTIFICATE", certificate));
  }
}
