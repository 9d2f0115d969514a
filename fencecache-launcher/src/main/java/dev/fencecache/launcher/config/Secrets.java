package dev.fencecache.launcher.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.runtime.CredentialDigest;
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
import java.util.stream.Stream;

/** The {@code secrets} directory beside a configuration file: one file of mode 0600 per secret. */
public record Secrets(Path directory) {
  private static final String SIGNING_SECRET = "signing.secret";
  private static final String MONITORING_CREDENTIAL = "monitoring.credential";
  private static final String ADMIN_CREDENTIAL = formatCredentialName(Permission.ADMIN);
  private static final String DIGEST_PREFIX = "sha256:";

  public static Secrets locate(Path configFile) {
    return new Secrets(configFile.toAbsolutePath().resolveSibling("secrets"));
  }

  /** Generates the signing secret and each credential, keeping those that exist. */
  public void generateMissing() {
    for (String name : listSharedNames()) {
      if (!Files.exists(directory.resolve(name))) {
        generateSecret(name);
      }
    }
  }

  void generateSecret(String name) {
    byte[] secret = new byte[Signer.SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    writeSecret(name, HexFormat.of().formatHex(secret));
  }

  /** Throws {@link IllegalArgumentException} if this is only a host's copy of the secrets. */
  void requireOriginals() {
    var _ = readCredential(Permission.ADMIN);
  }

  /** Returns the names of the signing secret and the credentials. */
  static List<String> listSharedNames() {
    return Stream.concat(
            Stream.of(SIGNING_SECRET, MONITORING_CREDENTIAL),
            Arrays.stream(Permission.values()).map(Secrets::formatCredentialName))
        .toList();
  }

  boolean hasSecret(String name) {
    return Files.isReadable(directory.resolve(name));
  }

  /** Returns whether the directory holds the secrets of a node. */
  boolean hasNodeCredential() {
    return Files.exists(directory.resolve(formatCredentialName(Permission.NODE)));
  }

  boolean canReadCredential(Permission permission) {
    return hasSecret(formatCredentialName(permission));
  }

  public boolean hasSigningSecret() {
    return hasSecret(SIGNING_SECRET);
  }

  /** Returns {@link MembershipRow#ANY_CLUSTER} without the signing secret, as for a command. */
  public long computeClusterHash() {
    return hasSigningSecret()
        ? new Signer(readSigningSecret()).computeClusterHash()
        : MembershipRow.ANY_CLUSTER;
  }

  public byte[] readSigningSecret() {
    return readSecret(SIGNING_SECRET).getBytes(UTF_8);
  }

  public Path getCredentialFile(Permission permission) {
    return directory.resolve(formatCredentialName(permission));
  }

  public String readCredential(Permission permission) {
    String name = formatCredentialName(permission);
    String credential = readSecret(name);
    if (credential.startsWith(DIGEST_PREFIX)) {
      throw new IllegalArgumentException(
          "secret file="
              + directory.resolve(name)
              + " holds only a digest; run this command in the directory in which the cluster was generated, or copy the file from there");
    }
    return credential;
  }

  CredentialDigest readDigest(String name) {
    return parseDigest(readSecret(name));
  }

  /** Returns the digest for the {@code text} of a file that has a credential or only its digest. */
  public static CredentialDigest parseDigest(String text) {
    return text.startsWith(DIGEST_PREFIX)
        ? CredentialDigest.parseHex(text.substring(DIGEST_PREFIX.length()))
        : CredentialDigest.computeDigest(text);
  }

  public boolean hasMonitoringCredential() {
    return hasSecret(MONITORING_CREDENTIAL);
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

  /** Deletes the node's own files, so that a later node with its id gets new ones. */
  public void deleteNodeFiles(String nodeId) {
    FileOperations.deleteRecursively(directory.resolve(PostgresConfig.formatSecretName(nodeId)));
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

  /** Returns the names of the files that {@code member} reads. Its host gets no other. */
  List<String> listNeededNames(ClusterConfig config, MemberConfig member) {
    var names = new ArrayList<>(listSharedNames());
    CredentialRotation.NAMES.stream()
        .flatMap(name -> new CredentialRotation(this, name).listExtraNames().stream())
        .filter(this::hasSecret)
        .forEach(names::add);
    Stream.of(
            getAuthorityCertificateFile(), getCertificateFile(member.id()), getKeyFile(member.id()))
        .forEach(file -> names.add(file.getFileName().toString()));
    switch (member.role()) {
      case PRIMARY_GROUP, REPLICA ->
          PostgresConfig.listOriginIds(config)
              .forEach(id -> names.add(PostgresConfig.formatSecretName(id)));
      case GATEWAY, RELAY -> names.remove(SIGNING_SECRET);
      case CACHE -> {}
    }
    return names;
  }

  /** Copies a secret into a host's {@code bundle}. No node presents the admin credential. */
  void exportSecret(String name, Secrets bundle) {
    if (name.startsWith(ADMIN_CREDENTIAL)) {
      bundle.writeSecret(name, DIGEST_PREFIX + readDigest(name).formatHex());
    } else {
      bundle.importFile(directory.resolve(name));
    }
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
