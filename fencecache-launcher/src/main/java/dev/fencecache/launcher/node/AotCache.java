package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.PortReservation;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache of loaded classes and method profiles, which shortens the start of
 * a cache node. It is created on first use for each build and JDK, in the directory that the start
 * script names.
 */
public final class AotCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(AotCache.class);
  private static final String DIRECTORY_PROPERTY = "fencecache.aot.directory";
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(3);

  // Without machine code, the file stays valid on a machine with another processor.
  private static final List<String> FORMAT_OPTIONS =
      List.of("-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching");

  private static @Nullable List<String> usageOptions;

  private AotCache() {}

  /**
   * Returns the JVM options that use the cache, or none if it cannot be created.
   *
   * @param trainingOptions the options of the JVMs that will use it; the same in every call
   */
  public static synchronized List<String> getOptions(List<String> trainingOptions) {
    if (usageOptions == null) {
      String directory = System.getProperty(DIRECTORY_PROPERTY);
      try {
        usageOptions =
            directory == null
                ? List.of()
                : appendFormatOptions(
                    List.of(
                        "-XX:AOTCache=" + findOrCreateFile(Path.of(directory), trainingOptions)));
      } catch (IOException e) {
        LOGGER.warn(
            "Cache nodes start more slowly without the ahead-of-time cache: {}", e.toString());
        usageOptions = List.of();
      }
    }
    return usageOptions;
  }

  private static Path findOrCreateFile(Path directory, List<String> trainingOptions)
      throws IOException {
    Path file = directory.resolve(computeFingerprint(trainingOptions) + ".aot");
    if (!Files.exists(file)) {
      try (FileChannel _ =
          FileOperations.lockFile(Files.createDirectories(directory).resolve(".lock"))) {
        if (!Files.exists(file)) {
          createFile(file, trainingOptions);
        }
      }
    }
    return file;
  }

  /** Returns a hash of everything whose change makes the JVM reject the file. */
  private static UUID computeFingerprint(List<String> trainingOptions) {
    String jars =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(jar -> jar + "@" + new File(jar).lastModified())
            .collect(Collectors.joining());
    return UUID.nameUUIDFromBytes(
        (System.getProperty("java.home") + Runtime.version() + trainingOptions + jars)
            .getBytes(UTF_8));
  }

  private static void createFile(Path file, List<String> trainingOptions) throws IOException {
    System.err.println("Creating the start-up cache, once for this build");
    Path partialFile = Path.of(file + ".partial");
    Path logFile = file.resolveSibling("training.log");
    var options = new ArrayList<>(appendFormatOptions(trainingOptions));
    options.add("-XX:AOTCacheOutput=" + partialFile);
    Path directory = FileOperations.createTemporaryDirectory();
    try (var ports = PortReservation.reserve(InProcessNodes.TOPOLOGY.countPorts())) {
      // The certificates are generated in this JVM: if the cache held a class of the certificate
      // library, every node would verify that jar's signature as it starts.
      List<String> configFiles =
          Stream.of(true, false)
              .map(
                  tls ->
                      InProcessNodes.createDeployment(
                              directory.resolve("tls-" + tls),
                              ClusterConfig.builder().tls(tls).cacheMemory(new ByteSize(512 << 10)),
                              ports)
                          .configFile()
                          .toString())
              .toList();
      Process process =
          OwnedProcesses.start(
              JavaCommand.create(options, TrainingRun.class, configFiles)
                  .redirectErrorStream(true)
                  .redirectOutput(logFile.toFile()));
      if (!Polling.waitUntil(TRAINING_TIMEOUT, () -> !process.isAlive())
          || process.exitValue() != 0) {
        process.destroyForcibly();
        throw new IOException("the training run failed; see log_file=" + logFile);
      }
      Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      FileOperations.deleteRecursively(directory);
    }
  }

  private static List<String> appendFormatOptions(List<String> options) {
    return Stream.concat(options.stream(), FORMAT_OPTIONS.stream()).toList();
  }
}
