package dev.fencecache.launcher.config;

import dev.fencecache.core.runtime.CredentialDigest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The files of one credential while it is replaced. Holders present {@code NAME.credential}. Nodes
 * also accept {@code NAME.credential.next} and {@code NAME.credential.previous}. An interrupted
 * step can be repeated.
 */
public record CredentialRotation(Secrets secrets, String name) {
  /** The credentials' names. */
  public static final List<String> NAMES = List.of("read", "commit", "monitoring", "admin", "node");

  private static final String NEXT_SUFFIX = ".next";
  private static final String PREVIOUS_SUFFIX = ".previous";

  public CredentialRotation {
    if (!NAMES.contains(name)) {
      throw new IllegalArgumentException("credential=" + name + " must be one of " + NAMES);
    }
  }

  /** Returns the digests that a starting node accepts, the current one first. */
  public List<CredentialDigest> readAcceptedDigests() {
    return Stream.concat(
            Stream.of(getCurrentName()), listExtraNames().stream().filter(secrets::hasSecret))
        .map(secrets::readDigest)
        .toList();
  }

  /** Returns the value in a holder's {@code file}, and then the next value if one exists. */
  public static List<String> readHolderValues(Path file) {
    return Stream.concat(
            Stream.of(getDirectory(file).readSecret(String.valueOf(file.getFileName()))),
            readSibling(file, NEXT_SUFFIX).stream())
        .toList();
  }

  /** Returns the previous value beside a holder's {@code file}. It may have been revoked. */
  public static Optional<String> readPreviousValue(Path file) {
    return readSibling(file, PREVIOUS_SUFFIX);
  }

  private static Optional<String> readSibling(Path file, String suffix) {
    Secrets directory = getDirectory(file);
    return Optional.of(file.getFileName() + suffix)
        .filter(directory::hasSecret)
        .map(directory::readSecret);
  }

  private static Secrets getDirectory(Path file) {
    return new Secrets(file.toAbsolutePath().resolveSibling(""));
  }

  public boolean hasCurrentValue() {
    return secrets.hasSecret(getCurrentName());
  }

  /** Returns what makes the nodes refuse a value that {@link #revokePreviousValue} has deleted. */
  public String describeRevocationSteps() {
    return "distribute hosts/, delete %s and %s from each host, and restart the nodes one at a time"
        .formatted(getPreviousName(), getNextName());
  }

  /** Generates the next value, unless it exists. */
  public void addNextValue() {
    secrets.requireOriginals();
    if (!secrets.hasSecret(getNextName())) {
      if (secrets.hasSecret(getPreviousName())) {
        throw new IllegalStateException(
            "credential=%1$s still has a previous value; run `fencecache credential revoke %1$s` first"
                .formatted(name));
      }
      secrets.generateSecret(getNextName());
    }
  }

  public boolean isSwitched() {
    return secrets.hasSecret(getPreviousName()) && !secrets.hasSecret(getNextName());
  }

  public CredentialDigest readNextDigest() {
    if (!secrets.hasSecret(getNextName())) {
      throw new IllegalStateException(
          "credential=%1$s has no next value; run `fencecache credential add %1$s` first"
              .formatted(name));
    }
    return secrets.readDigest(getNextName());
  }

  /** Makes the next value the current one, and the current value the previous one. */
  public void switchValues() {
    secrets.requireOriginals();
    secrets.writeSecret(getPreviousName(), secrets.readSecret(getCurrentName()));
    try {
      FileOperations.moveDurably(resolveFile(getNextName()), resolveFile(getCurrentName()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void revokePreviousValue() {
    secrets.requireOriginals();
    if (secrets.hasSecret(getNextName())) {
      throw new IllegalStateException(
          "credential=%1$s still has a next value; run `fencecache credential switch %1$s` first"
              .formatted(name));
    }
    FileOperations.deleteRecursively(resolveFile(getPreviousName()));
  }

  List<String> listExtraNames() {
    return List.of(getNextName(), getPreviousName());
  }

  private String getCurrentName() {
    return name + ".credential";
  }

  private String getNextName() {
    return getCurrentName() + NEXT_SUFFIX;
  }

  private String getPreviousName() {
    return getCurrentName() + PREVIOUS_SUFFIX;
  }

  private Path resolveFile(String fileName) {
    return secrets.directory().resolve(fileName);
  }
}
