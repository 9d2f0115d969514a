package dev.fencecache.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import java.nio.charset.StandardCharsets;

/** Small workloads for tests. */
public final class TestWorkloads {
  public static final String READ_STREAM =
      "{'op': 'read', 'keys_per_s': 1000, 'distribution': 'uniform'}";

  private TestWorkloads() {}

  /** Returns a workload of one 20 s phase. Single quotes stand for double quotes. */
  public static String createText(String stream, String faults) {
    return """
        {'name': 'test', 'seed': 1, 'deadline_ms': 10, 'timeout_ms': 2000,
         'topology': {'replica_count': 2, 'cache_count': 4, 'client_count': 2, 'session_count': 10,
                      'primary_reads_per_s': 100, 'replica_reads_per_s': 200, 'cache_memory_ratio': 2},
         'keyspace': {'row_count': 1000, 'key_format': 'product:{id}',
                      'value_size_bytes': [{'min': 100, 'max': 199, 'weight': 3}, {'min': 200, 'max': 299, 'weight': 1}]},
         'phases': [{'name': 'main', 'duration_s': 20, 'streams': {'traffic': %s}, 'faults': [%s]}]}
        """
        .formatted(stream, faults);
  }

  public static JsonNode parseDocument(String text) {
    return Json.parseKnownKeys(
        text.replace('\'', '"').getBytes(StandardCharsets.UTF_8), JsonNode.class);
  }

  public static Workload createWorkload(String stream) {
    return WorkloadParser.parseWorkload(parseDocument(createText(stream, "")), Overrides.NONE);
  }
}
