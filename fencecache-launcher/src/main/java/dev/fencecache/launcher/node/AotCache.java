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
import java.util.stream.Stream;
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

  private static final Map<List<String>, List<String>> OPTIONS_BY_TRAINING_ARGUMENTS =
      new HashMap<>();

  private AotCache() {}

  /**
   * Returns the options that add the cache to {@code jvmOptions}, or none if it cannot be created.
   */
  public static synchronized List<String> getOptions(List<String> jvmOptions, boolean tls) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    if (directory == null) {
      return List.of();
    }
    List<String> trainingArguments =
        Stream.concat(Stream.of(String.valueOf(tls)), jvmOptions.stream()).toList();
    return OPTIONS_BY_TRAINING_ARGUMENTS.computeIfAbsent(
        trainingArguments, arguments -> prepareFile(Path.of(directory), arguments));
  }

  private static List<String> prepareFile(Path directory, List<String> trainingArguments) {
    Path file = directory.resolve(computeFingerprint(trainingArguments) + ".aot");
    try (FileChannel _ =
        FileOperations.lockFile(Files.createDirectories(directory).resolve(".lock"))) {
      if (!Files.exists(file)) {
        createFile(file, trainingArguments);
      }
      return appendFormatOptions(List.of("-XX:AOTCache=" + file));
    } catch (IOException e) {
      LOGGER.warn(
          "Cache nodes start more slowly without the ahead-of-time cache: {}", e.toString());
      return List.of();
    }
  }

  /** Returns a hash of everything whose change makes the JVM reject the file. */
  private static UUID computeFingerprint(List<String> trainingArguments) {
    String jars =
        Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(jar -> jar + "@" + new File(jar).lastModified())
            .collect(Collectors.joining());
    return UUID.nameUUIDFromBytes(
        (System.getProperty("java.home") + Runtime.version() + trainingArguments + jars)
            .getBytes(UTF_8));
  }

  private static void createFile(Path file, List<String> trainingArguments) throws IOException {
    System.err.println("Creating the start-up cache, once for this build");
    Path partialFile = Path.of(file + ".partial");
    Path logFile = file.resolveSibling("training.log");
    var arguments = new ArrayList<>(appendFormatOptions(trainingArguments));
    arguments.add("-XX:AOTCacheOutput=" + partialFile);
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

  private static List<String> appendFormatOptions(List<String> options) {
    return Stream.concat(options.stream(), FORMAT_OPTIONS.stream()).toList();
  }
}
