package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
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
  private static final Map<Boolean, List<String>> OPTIONS_BY_TLS = new HashMap<>();

  private AotCache() {}

  /** Returns the JVM options that use the cache, or none if it cannot be created. */
  public static synchronized List<String> getOptions(boolean tls) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    if (directory == null) {
      return List.of();
    }
    return OPTIONS_BY_TLS.computeIfAbsent(tls, _ -> prepareFile(Path.of(directory), tls));
  }

  private static List<String> prepareFile(Path directory, boolean tls) {
    Path file = directory.resolve(computeFingerprint(tls) + ".aot");
    try (FileChannel _ =
        FileOperations.lockFile(Files.createDirectories(directory).resolve(".lock"))) {
      if (!Files.exists(file)) {
        createFile(file, tls);
      }
      return appendFormatOptions("-XX:AOTCache=" + file);
    } catch (IOException e) {
      LOGGER.warn(
          "Cache nodes start more slowly without the ahead-of-time cache: {}", e.toString());
      return List.of();
    }
  }

  /** Returns a hash of everything whose change makes the JVM reject the file. */
  private static UUID computeFingerprint(boolean tls) {
    String jars =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(jar -> jar + "@" + new File(jar).lastModified())
            .collect(Collectors.joining());
    return UUID.nameUUIDFromBytes(
        (System.getProperty("java.home") + Runtime.version() + tls + jars).getBytes(UTF_8));
  }

  private static void createFile(Path file, boolean tls) throws IOException {
    System.err.println("Creating the start-up cache, once for this build");
    Path partialFile = Path.of(file + ".partial");
    Path logFile = file.resolveSibling("training.log");
    var arguments = new ArrayList<>(appendFormatOptions("-XX:AOTCacheOutput=" + partialFile));
    arguments.addFirst(String.valueOf(tls));
    Process process =
        OwnedProcesses.start(
            JavaCommand.create(
                    List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmn16m"),
                    TrainingRun.class,
                    arguments)
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile()));
    if (!Polling.waitUntil(TRAINING_TIMEOUT, () -> !process.isAlive())
        || process.exitValue() != 0
        || !Files.exists(partialFile)) {
      process.destroyForcibly();
      throw new IOException("the training run failed; see log_file=" + logFile);
    }
    FileOperations.moveDurably(partialFile, file);
  }

  /** Without machine code, the file stays valid on a machine with another processor. */
  private static List<String> appendFormatOptions(String option) {
    return List.of(option, "-XX:+UnlockDiagnosticVMOptions", "-XX:-AOTAdapterCaching");
  }
}
