package dev.fencecache.packaging;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.node.InProcessServer;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.lang.module.ModuleDescriptor;
import java.lang.module.ModuleFinder;
import java.lang.reflect.Executable;
import java.lang.reflect.Modifier;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.Logger;

/** The client's jar as a module. */
class ModuleIT {
  private static final Pattern OWN_TYPE = Pattern.compile("(dev\\.fencecache[a-z.]*)\\.[A-Z]");
  private static final String APPLICATION =
      """
      package shop;

      import dev.fencecache.client.*;
      import dev.fencecache.transport.*;
      import java.nio.file.*;
      import java.time.Duration;

      public class Main {
        public static void main(String[] arguments) throws Exception {
          Path secrets = Path.of(arguments[0]);
          try (var client = FenceCacheClient.builder()
              .seeds(arguments[1])
              .timeout(Duration.ofMinutes(1))
              .connectTimeout(Duration.ofMinutes(1))
              .transport(TransportSettings.createDefault()
                  .withTls(TlsContexts.loadForClient(secrets.resolve("ca.pem"))))
              .credential(Files.readString(secrets.resolve("commit.credential")).strip())
              .build()) {
            client.commitValue("product:42", "Blue kettle", Codec.UTF_8);
            System.out.println(client.get("product:42").decode(Codec.UTF_8));
          }
        }
      }
      """;

  private final Path clientJar = findJar(FenceCacheClient.class);
  private final String modulePath =
      Stream.of(FenceCacheClient.class, Hashing.class, Logger.class)
          .map(type -> findJar(type).toString())
          .collect(Collectors.joining(File.pathSeparator));

  @Test
  void runsModularApplication(@TempDir Path directory) throws Exception {
    Path descriptor =
        Files.writeString(
            directory.resolve("module-info.java"),
            "module shop { requires dev.fencecache.client; }");
    Path source = Files.writeString(directory.resolve("Main.java"), APPLICATION);
    Path classes = directory.resolve("classes");
    var compilerOutput = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler()
            .run(
                null,
                compilerOutput,
                compilerOutput,
                "--release",
                "17",
                "-p",
                modulePath,
                "-d",
                classes.toString(),
                descriptor.toString(),
                source.toString());
    assertThat(status).as(compilerOutput.toString(StandardCharsets.UTF_8)).isZero();

    try (var server =
        InProcessServer.start(
            ClusterConfig.builder().cacheMemory(ByteSize.ofMebibytes(16)).tls(true))) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-p",
                  modulePath + File.pathSeparator + classes,
                  "-m",
                  "shop/shop.Main",
                  server.getSecretsDirectory().toString(),
                  server.getSeeds().getFirst())
              .redirectErrorStream(true)
              .start();
      try {
        assertThat(process.onExit()).succeedsWithin(Duration.ofMinutes(3));
        assertThat(process.inputReader().lines()).contains("Blue kettle");
      } finally {
        process.destroyForcibly();
      }
    }
  }

  @Test
  void usesOnlyExportedTypesInPublicMethods() throws Exception {
    Set<String> exportedPackages =
        ModuleFinder.of(clientJar)
            .find("dev.fencecache.client")
            .orElseThrow()
            .descriptor()
            .exports()
            .stream()
            .map(ModuleDescriptor.Exports::source)
            .collect(Collectors.toSet());
    assertThat(exportedPackages)
        .noneMatch(name -> name.matches(".*\\.(engine|internal|shaded)(\\..*)?"));

    try (var jar = new ZipFile(clientJar.toFile())) {
      List<String> classFiles =
          jar.stream()
              .map(ZipEntry::getName)
              .filter(name -> name.matches("dev/fencecache/client/(exception/)?[^/]+\\.class"))
              .toList();
      assertThat(classFiles).isNotEmpty();
      for (String classFile : classFiles) {
        Class<?> type = Class.forName(classFile.replace(".class", "").replace('/', '.'));
        if (Modifier.isPublic(type.getModifiers())) {
          assertThat(listSignaturePackages(type)).as(classFile).isSubsetOf(exportedPackages);
        }
      }
    }
  }

  private static Stream<String> listSignaturePackages(Class<?> type) {
    return Stream.<Executable>concat(
            Stream.of(type.getMethods()), Stream.of(type.getConstructors()))
        .flatMap(member -> OWN_TYPE.matcher(member.toGenericString()).results())
        .map(match -> match.group(1));
  }

  private static Path findJar(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }
}
