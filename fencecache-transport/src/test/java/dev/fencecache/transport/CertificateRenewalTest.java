package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.message.ControlMessage.Ping;
import dev.fencecache.core.message.ControlMessage.Pong;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CertificateRenewalTest extends TransportFixture {
  private X509Bundle authority;

  @BeforeEach
  void createAuthority() throws Exception {
    authority =
        new CertificateBuilder()
            .subject("CN=authority")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    Files.writeString(directory.resolve("ca"), authority.getCertificatePEM());
  }

  @ParameterizedTest
  @CsvSource({"ecp256, certificate, key", "ecp256, key, certificate", "rsa2048, certificate, key"})
  void keepsTheLastPairUntilBothFilesAreReplaced(
      CertificateBuilder.Algorithm algorithm, String firstFile, String secondFile)
      throws Exception {
    writeFiles(issueCertificate(algorithm, "localhost"), "certificate", "key");
    TransportSettings tlsSettings = settings.withTls(loadContexts());
    startServer(tlsSettings);
    // Peers refuse this certificate, which shows when it is in use.
    X509Bundle renewed = issueCertificate(algorithm, "renewed.example");

    writeFiles(renewed, firstFile);
    assertThat(new Peer(tlsSettings).exchange(new Ping(1))).isEqualTo(new Pong(1, 0));
    Files.writeString(directory.resolve(secondFile), "");
    assertThat(new Peer(tlsSettings).exchange(new Ping(1))).isEqualTo(new Pong(1, 0));

    writeFiles(renewed, secondFile);
    var peer = new Peer(tlsSettings);
    assertThat(peer.exchange(new Ping(1))).isEqualTo(CLOSED);
    assertThat(peer.runtime.getLastHandshakeError().detail()).contains("localhost");
  }

  @Test
  void refusesToStartWithTheKeyOfAnotherCertificate() throws Exception {
    writeFiles(issueCertificate(CertificateBuilder.Algorithm.ecp256, "localhost"), "certificate");
    writeFiles(issueCertificate(CertificateBuilder.Algorithm.ecp256, "localhost"), "key");

    assertThatThrownBy(this::loadContexts)
        .hasMessageContaining("does not hold the key of the certificate");
  }

  private X509Bundle issueCertificate(CertificateBuilder.Algorithm algorithm, String host)
      throws Exception {
    return new CertificateBuilder()
        .algorithm(algorithm)
        .subject("CN=node")
        .addSanDnsName(host)
        .buildIssuedBy(authority);
  }

  private void writeFiles(X509Bundle bundle, String... names) throws IOException {
    for (String name : names) {
      Files.writeString(
          directory.resolve(name),
          name.equals("key") ? bundle.getPrivateKeyPEM() : bundle.getCertificatePEM());
    }
  }

  private TlsContexts loadContexts() {
    return TlsContexts.loadForNode(
        directory.resolve("ca"), directory.resolve("certificate"), directory.resolve("key"));
  }
}
