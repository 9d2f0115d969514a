package dev.fencecache.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.Codec;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.node.InProcessServer;
import java.io.File;
import java.net.URISyntaxException;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The jars that applications depend on, on a class path that has Netty 4.1. */
@Timeout(120)
class ShadedJarsIT {
  private static final String SHADED_PREFIX = "dev.fencecache.shaded.";

  @Test
  void commitsAndReadsBesideAnotherNetty() throws Exception {
    assertThat(findJar(Class.forName("io.netty.channel.Channel")).getName()).contains("4.1.");

    try (var server = InProcessServer.start();
        var client = server.createClient()) {
      client.commitValue("product:42", "Blue kettle", Codec.UTF_8);

      assertThat(client.get("product:42").decode(Codec.UTF_8)).isEqualTo("Blue kettle");
    }
  }

  @Test
  void loadsItsNativeLibrariesBesideThoseOfTheApplication() throws Exception {
    Assumptions.assumeTrue(isAvailable("io.netty.channel.epoll.Epoll"));

    assertThat(isAvailable(SHADED_PREFIX + "io.netty.channel.epoll.Epoll")).isTrue();
    assertThat(isAvailable(SHADED_PREFIX + "io.netty.handler.ssl.OpenSsl")).isTrue();
  }

  @Test
  void holdsEachClassOnceAndOnlyInItsOwnPackages() throws Exception {
    try (var client = new ZipFile(findJar(FenceCacheClient.class));
        var launcher = new ZipFile(findJar(InProcessServer.class))) {
      List<String> classFiles =
          Stream.concat(client.stream(), launcher.stream())
              .map(ZipEntry::getName)
              .filter(name -> name.endsWith(".class") && !name.endsWith("module-info.class"))
              .toList();

      assertThat(classFiles.stream().filter(name -> !name.startsWith("dev/fencecache/"))).isEmpty();
      assertThat(classFiles).doesNotHaveDuplicates();
    }
  }

  private static boolean isAvailable(String className) throws ReflectiveOperationException {
    return (Boolean) Class.forName(className).getMethod("isAvailable").invoke(null);
  }

  private static File findJar(Class<?> type) throws URISyntaxException {
    return new File(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }
}
