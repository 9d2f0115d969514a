package dev.fencecache.launcher.node;

import com.fasterxml.jackson.core.JsonFactory;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.server.memory.NativeMemory;
import dev.fencecache.transport.PemReader;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.TrustManagerFactory;

/**
 * Initializes the slowest libraries on other threads while the configuration is parsed.
 * journal/restart-time.md has their times.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The node's own use of a library reports its errors.
final class ParallelStartup {

  private interface Task {
    void run() throws GeneralSecurityException, IOException;
  }

  private ParallelStartup() {}

  static Deployment loadDeployment(Path configFile, String nodeId) {
    Secrets secrets = Secrets.locate(configFile);
    // This also initializes the logger, which holds back other threads' messages meanwhile.
    CompletableFuture<Void> netty = startTask(Epoll::isAvailable);
    startTask(NativeMemory::linkFunctions);
    // Jackson needs its number constants and a proxy class for each annotation.
    startTask(() -> new JsonFactory().createParser(new byte[0]).close());
    startTask(MemberConfig.class.getConstructors()[0]::getParameterAnnotations);
    if (Files.exists(secrets.getCertificateFile(nodeId))) {
      netty.thenRun(() -> startTask(OpenSsl::isAvailable));
      startTask(() -> computeCurveTable(secrets.getAuthorityCertificateFile()));
      startTask(ParallelStartup::parsePublicAuthorities);
    }
    ClusterConfig.Builder builder;
    try {
      builder = ConfigFile.readBuilder(configFile);
    } finally {
      netty.join();
    }
    return new Deployment(configFile, ConfigFile.buildConfig(configFile, builder), secrets);
  }

  private static CompletableFuture<Void> startTask(Task task) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            task.run();
          } catch (GeneralSecurityException | IOException e) {
            throw new CompletionException(e);
          }
        },
        Thread.ofPlatform().daemon().name("start-up")::start);
  }

  /** The first verification of a signature computes a table of its curve's points. */
  private static void computeCurveTable(Path authorityFile) throws GeneralSecurityException {
    X509Certificate authority = PemReader.readCertificates(authorityFile).getFirst();
    authority.verify(authority.getPublicKey());
  }

  /** The JDK's first check of a host name loads these, even though they are not trusted. */
  private static void parsePublicAuthorities() throws GeneralSecurityException {
    TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm())
        .init((KeyStore) null);
  }
}
