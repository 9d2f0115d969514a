package dev.fencecache.launcher.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.signing.Signer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The {@code secrets} directory beside a configuration file: one file of mode 0600 per secret. */
public record Secrets(Path directory) {
  private static final String SIGNING_SECRET = "signing.secret";
  private static final String MONITORING_CREDENTIAL = "monitoring.credential";

  public static Secrets locate(Path configFile) {
    return new Secrets(configFile.toAbsolutePath().resolveSibling("secrets"));
  }

  /** Generates the signing secret and each credential, keeping those that exist. */
  public void generateMissing() {
    var names = new ArrayList<>(List.of(SIGNING_SECRET, MONITORING_CREDENTIAL));
    Arrays.stream(Permission.values()).map(Secrets::formatCredentialName).forEach(names::add);
    var random = new SecureRandom();
    for (String name : names) {
      if (!Files.exists(directory.resolve(name))) {
        byte[] secret = new byte[Signer.SECRET_BYTES];
        random.nextBytes(secret);
        writeSecret(name, HexFormat.of().formatHex(secret));
      }
    }
  }

  /** Returns whether the directory holds the secrets of a node. */
  boolean hasNodeCredential() {
    return Files.exists(directory.resolve(formatCredentialName(Permission.NODE)));
  }

  boolean canReadCredential(Permission permission) {
    return Files.isReadable(directory.resolve(formatCredentialName(permission)));
  }

  public byte[] readSigningSecret() {
    return readSecret(SIGNING_SECRET).getBytes(UTF_8);
  }

  public String readCredential(Permission permission) {
    return readSecret(formatCredentialName(permission));
  }

  /** Returns the credential that allows reading metrics and status, and no row. */
  public String readMonitoringCredential() {
    return readSecret(MONITORING_CREDENTIAL);
  }

  public String readSecret(String name) {
    Path file = directory.resolve(name);
    try {
      String secret = Files.readString(file).strip();
      if (secret.isEmpty()) {
        throw new IllegalArgumentException("secret file=" + file + " is empty");
      }
      return secret;
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(
          "secret file="
              + file
              + " does not exist; copy it from the directory in which the cluster was generated, or for a new cluster run `fencecache config generate`",
          e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void writeSecret(String name, String secret) {
    writePrivateFile(directory.resolve(name), secret.strip() + "\n");
  }

  public Path getAuthorityCertificateFile() {
    return directory.resolve("ca.pem");
  }

  Path getAuthorityKeyFile() {
    return directory.resolve("ca.key");
  }

  public Path getCertificateFile(String nodeId) {
    return directory.resolve(nodeId + ".tls.pem");
  }

  public Path getKeyFile(String nodeId) {
    return directory.resolve(nodeId + ".tls.key");
  }

  /** Deletes the node's certificate and key, so that a later node with its id gets new ones. */
  public void deleteCertificate(String nodeId) {
    FileOperations.deleteRecursively(getCertificateFile(nodeId));
    FileOperations.deleteRecursively(getKeyFile(nodeId));
  }

  List<Path> listFiles() {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(Files::isRegularFile).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns whether {@code member} needs the file. A file named {@code NODE_ID.*} is that node's
   * own.
   */
  boolean isNeededBy(Path file, MemberConfig member, Set<String> nodeIds) {
    String name = file.getFileName().toString();
    String stem = name.split("\\.", 2)[0];
    if (file.equals(getAuthorityKeyFile())) {
      return false;
    }
    if (name.startsWith(PostgresConfig.SECRET_PREFIX)) {
      return member.role() == Role.PRIMARY_GROUP || member.role() == Role.REPLICA;
    }
    if (nodeIds.contains(stem)) {
      return stem.equals(member.id());
    }
    return !name.equals(SIGNING_SECRET)
        || (member.role() != Role.GATEWAY && member.role() != Role.RELAY);
  }

  /** Copies {@code file} into this directory. */
  void importFile(Path file) {
    try {
      writePrivateFile(directory.resolve(file.getFileName()), Files.readString(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void writePrivateFile(Path file, String contents) {
    FileOperations.replaceFile(file, contents, "rw-------");
  }

  private static String formatCredentialName(Permission permission) {
    return permission.name().toLowerCase(Locale.ROOT) + ".credential";
  }
}
