package dev.fencecache.launcher.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.cluster.Role;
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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM's ahead-of-time cache of loaded classes, which shortens the start of a node. It is
 * created on first use for each build and JDK, in the directory that the start script names, unless
 * the installation has it already.
 */
public final class AotCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(AotCache.class);
  private static final String DIRECTORY_PROPERTY = "fencecache.aot.directory";
  private static final String HOME_PROPERTY = "fencecache.home";
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(3);
  private static final Map<Boolean, Optional<String>> PREFIXES_BY_TLS = new HashMap<>();

  /** A file is valid for one collector. Origins have the relay's, and load most of its classes. */
  static final List<Role> TRAINED_ROLES = List.of(Role.CACHE, Role.RELAY);

  private AotCache() {}

  /** Returns the JVM options that use the cache, or none if it cannot be created. */
  public static synchronized List<String> getOptions(boolean tls, Role role) {
    String directory = System.getProperty(DIRECTORY_PROPERTY);
    if (directory == null) {
      return List.of();
    }
    Role trainedRole = TRAINED_ROLES.contains(role) ? role : Role.RELAY;
    return PREFIXES_BY_TLS
        .computeIfAbsent(tls, _ -> prepareFiles(Path.of(directory), tls))
        .map(prefix -> createOptions("-XX:AOTCache=" + getFile(prefix, trainedRole)))
        .orElse(List.of());
  }

  /** Returns the JVM options with which each trained role writes a file with {@code prefix}. */
  static Map<Role, List<String>> createTrainingOptions(String prefix) {
    return TRAINED_ROLES.stream()
        .collect(
            Collectors.toMap(
                role -> role,
                role -> createOptions("-XX:AOTCacheOutput=" + getFile(prefix, role))));
  }

  /** Returns the prefix of the files' paths, unless they cannot be created. */
  private static Optional<String> prepareFiles(Path directory, boolean tls) {
    String fingerprint = computeFingerprint(tls).toString();
    String installedPrefix =
        Path.of(System.getProperty(HOME_PROPERTY, ""), "aot", fingerprint).toString();
    // A complete file gets its name by a rename, so this needs no lock.
    if (hasFiles(installedPrefix)) {
      return Optional.of(installedPrefix);
    }
    String prefix = directory.resolve(fingerprint).toString();
    try (FileChannel _ =
        FileOperations.lockFile(Files.createDirectories(directory).resolve(".lock"))) {
      if (!hasFiles(prefix)) {
        createFiles(prefix, tls);
      }
      return Optional.of(prefix);
    } catch (IOException e) {
      LOGGER.warn("Nodes start more slowly without the ahead-of-time cache: {}", e.toString());
      return Optional.empty();
    }
  }

  private static Path getFile(String prefix, Role role) {
    return Path.of(prefix + "-" + role.name().toLowerCase(Locale.ROOT) + ".aot");
  }

  private static boolean hasFiles(String prefix) {
    return TRAINED_ROLES.stream().allMatch(role -> Files.isReadable(getFile(prefix, role)));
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

  private static void createFiles(String prefix, boolean tls) throws IOException {
    System.err.println("Creating the start-up cache, once for this build");
    String partialPrefix = prefix + "-partial";
    Path logFile = Path.of(prefix).resolveSibling("training.log");
    Process process =
        OwnedProcesses.start(
            JavaCommand.create(
                    List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-Xmn16m"),
                    TrainingRun.class,
                    List.of(String.valueOf(tls), partialPrefix))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile()));
    if (!Polling.waitUntil(TRAINING_TIMEOUT, () -> !process.isAlive())
        || process.exitValue() != 0
        || !hasFiles(partialPrefix)) {
      process.destroyForcibly();
      throw new IOException("the training run failed; see log_file=" + logFile);
    }
    for (Role role : TRAINED_ROLES) {
      FileOperations.moveDurably(getFile(partialPrefix, role), getFile(prefix, role));
    }
  }

  private static List<String> createOptions(String fileOption) {
    return List.of(
        fileOption,
        "-XX:+UnlockDiagnosticVMOptions",
        // Without machine code, the file stays valid on a machine with another processor.
        "-XX:-AOTAdapterCaching",
        // A replayed profile keeps each method at the tier that it reached in training.
        "-XX:-AOTReplayTraining");
  }
}
