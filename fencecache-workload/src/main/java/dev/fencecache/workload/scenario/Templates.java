package dev.fencecache.workload.scenario;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** The workload files that are packaged with the runner. */
final class Templates {
  private Templates() {}

  static ObjectNode readTemplate(String resourceName) {
    try (InputStream input =
        Objects.requireNonNull(Templates.class.getResourceAsStream(resourceName))) {
      return Json.parse(input.readAllBytes(), ObjectNode.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
