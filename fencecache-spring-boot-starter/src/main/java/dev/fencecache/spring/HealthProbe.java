package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.UnavailableException;
import java.util.Map;

/** The check behind the health indicators. Reads of the cache fail soon after its probe does. */
final class HealthProbe {
  private HealthProbe() {}

  /**
   * Returns the details of a healthy application, or throws. An outage that the fallback covers is
   * only a detail, because a load balancer would otherwise remove every server.
   */
  static Map<String, String> probeCache(FenceCacheClient client, FenceCacheProperties properties) {
    try {
      client.openSession().observeDatabaseCommits();
      return Map.of();
    } catch (UnavailableException | FreshnessUnprovenException e) {
      if (properties.maxFallbackReads() == 0) {
        throw e;
      }
      return Map.of("fallback", "active", "error", e.toString());
    }
  }
}
