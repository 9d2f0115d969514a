package dev.fencecache.transport;

import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.nio.file.Files;
import java.nio.file.Path;

final class TestCertificates {
  private TestCertificates() {}

  /** Creates an authority called {@code name} and its certificate for {@code host}. */
  static TlsContexts createTls(Path directory, String name, String host) throws Exception {
    X509Bundle authority =
        new CertificateBuilder()
            .subject("CN=" + name)
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    X509Bundle node =
        new CertificateBuilder().subject("CN=node").addSanDnsName(host).buildIssuedBy(authority);
    return TlsContexts.loadForNode(
        Files.writeString(directory.resolve(name + ".ca"), authority.getCertificatePEM()),
        Files.writeString(directory.resolve(name + ".crt"), node.getCertificatePEM()),
        Files.writeString(directory.resolve(name + ".key"), node.getPrivateKeyPEM()));
  }
}
