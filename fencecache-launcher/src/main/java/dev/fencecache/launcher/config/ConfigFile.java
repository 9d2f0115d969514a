package dev.fencecache.launcher.config;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.Locale;
import java.util.regex.Pattern;

/** Reads and writes the configuration file. */
public final class ConfigFile {
  public static final String DEFAULT_NAME = "fencecache.json";
  private static final Pattern COMMENT_START = Pattern.compile("#|//|/\\*");

  private ConfigFile() {}

  /**
   * Throws {@link IllegalArgumentException}, naming the line and the key, if the file is invalid.
   */
  public static ClusterConfig read(Path file) {
    return buildConfig(file, readBuilder(file));
  }

  /** Validates the result of {@link #readBuilder}. */
  public static ClusterConfig buildConfig(Path file, ClusterConfig.Builder builder) {
    // Every command that generates a cluster's secrets writes "authentication". A file that lacks
    // it
    // and has secrets is from a release with another default, and keeps its meaning.
    if (Secrets.locate(file).hasNodeCredential()) {
      builder.allowAnonymousLoopbackStore();
    }
    try {
      return builder.build();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  /** Reads a file that may lack the members, checking only its syntax, keys and types. */
  public static ClusterConfig.Builder readBuilder(Path file) {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException("config=" + file + " is a directory");
    }
    try {
      ClusterConfig.Builder builder =
          Json.parse(Files.readAllBytes(file), ClusterConfig.Builder.class);
      if (builder == null) {
        throw new IllegalArgumentException(file + ": the file must be one JSON object");
      }
      return builder;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(file + describeLocation(e) + ": " + describeProblem(e), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Replaces the file. Comments do not survive that, so a file that may have any is copied first.
   */
  public static void write(Path file, ClusterConfig config) {
    try {
      if (Files.exists(file) && COMMENT_START.matcher(Files.readString(file, ISO_8859_1)).find()) {
        String suffix = ".before-" + Instant.now().toString().replaceAll("[-:]", "");
        Files.copy(file, file.resolveSibling(file.getFileName() + suffix));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    FileOperations.replaceFile(file, Json.formatIndented(config));
  }

  private static String describeLocation(JsonProcessingException error) {
    var path = new StringBuilder();
    if (error instanceof JsonMappingException mapping) {
      if (mapping.getPath().isEmpty()) {
        return "";
      }
      for (JsonMappingException.Reference reference : mapping.getPath()) {
        String key = reference.getFieldName();
        path.append(
            key == null ? "[" + reference.getIndex() + "]" : (path.isEmpty() ? ", " : ".") + key);
      }
    }
    JsonLocation location = error.getLocation();
    return (location == null ? "" : ", line " + location.getLineNr()) + path;
  }

  /** Describes invalid settings without naming a Java class. */
  public static String describeProblem(JsonProcessingException error) {
    if (error.getCause() instanceof IllegalArgumentException cause) {
      return String.valueOf(cause.getMessage());
    }
    return switch (error) {
      case UnrecognizedPropertyException unknown ->
          "unknown key; expected one of "
              + unknown.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList();
      case InvalidNullException _ -> "a value is required";
      case InvalidFormatException invalid ->
          "value=" + invalid.getValue() + " must be " + describeType(invalid.getTargetType());
      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "expected " + describeType(mismatch.getTargetType());
      default -> error.getOriginalMessage();
    };
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
    }
    if (Collection.class.isAssignableFrom(type)) {
      return "an array";
    }
    return switch (type.getSimpleName()) {
      case "int", "long", "Integer", "Long" -> "an integer";
      case "boolean", "Boolean" -> "true or false";
      case "String" -> "a string";
      default -> "one JSON object";
    };
  }
}
