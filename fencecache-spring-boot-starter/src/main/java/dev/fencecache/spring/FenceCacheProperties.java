package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.transport.TlsContexts;
import dev.fencecache.transport.TransportSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.util.unit.DataSize;

/**
 * The {@code fencecache.*} properties. One that is not set has the client's default.
 *
 * @param seeds Addresses of some cache nodes, relays or origins, as host:port.
 * @param credential The cluster's read or commit credential.
 * @param credentialFile File that holds the credential, such as secrets/read.credential.
 * @param caFile Certificate of the cluster's authority, secrets/ca.pem. Turns on TLS.
 * @param plaintext Without caFile, allows sending the credential unencrypted beyond loopback.
 * @param timeout Limit on each call.
 * @param connectTimeout How long start-up waits for the cluster. With 0 it does not wait.
 * @param warmUpTimeout How long start-up may prepare the client for full traffic. 0 skips that.
 * @param nearCacheSize Heap for answers kept in this process. 0 turns the near cache off.
 * @param zone This process's zone, as the cluster spells it. By default, FENCECACHE_ZONE.
 * @param maxFallbackReads While the cache is unavailable, this many of the template's reads at a
 *     time go to the DataSource, counting all servers. With 0 they fail.
 * @param cookie The cookies that carry each user's session.
 */
@ConfigurationProperties("fencecache")
public record FenceCacheProperties(
    @DefaultValue List<String> seeds,
    @Nullable String credential,
    @Nullable File credentialFile,
    @Nullable File caFile,
    boolean plaintext,
    @Nullable Duration timeout,
    @Nullable Duration connectTimeout,
    @Nullable Duration warmUpTimeout,
    @Nullable DataSize nearCacheSize,
    @Nullable String zone,
    int maxFallbackReads,
    @DefaultValue Cookie cookie) {
  /** Validates the properties that the client's builder does not. */
  public FenceCacheProperties {
    if (maxFallbackReads < 0) {
      throw new IllegalArgumentException(
          "fencecache.max-fallback-reads=" + maxFallbackReads + " must not be negative");
    }
  }

  /**
   * The {@code fencecache.cookie.*} properties.
   *
   * @param prefix Start of the cookies' names. Applications that share a domain but not a cluster
   *     need different ones.
   * @param domain Domain of the cookies. By default, the request's host.
   * @param mode Which visitors get a session that continues across requests.
   */
  public record Cookie(
      @DefaultValue("fencecache") String prefix,
      @Nullable String domain,
      @DefaultValue("all-readers") CookieMode mode) {}

  /** The request with which a visitor's cookies begin. */
  public enum CookieMode {
    /**
     * The first that writes. A shared HTTP cache can store the responses before it, but the visitor
     * can see an older version after a newer one.
     */
    WRITERS_ONLY,
    /** The first that writes or reads, so that no visitor sees a version go backward. */
    ALL_READERS
  }

  /** Omits the credential. */
  @Override
  public String toString() {
    return "FenceCacheProperties[seeds=" + seeds + "]";
  }

  FenceCacheClient.Builder createClientBuilder() throws IOException {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException(
          "fencecache.seeds must have at least one host:port address");
    }
    if (credential != null && credentialFile != null) {
      throw new IllegalArgumentException(
          "set only one of fencecache.credential and fencecache.credential-file");
    }
    FenceCacheClient.Builder builder = FenceCacheClient.builder().seeds(seeds);
    if (caFile != null) {
      builder.transport(
          TransportSettings.createDefault().withTls(TlsContexts.loadForClient(caFile.toPath())));
    } else if (plaintext) {
      builder.transport(TransportSettings.createDefault());
    }
    String secret = credentialFile == null ? credential : Files.readString(credentialFile.toPath());
    if (secret != null) {
      builder.credential(secret.strip());
    }
    if (timeout != null) {
      builder.timeout(timeout);
    }
    if (connectTimeout != null) {
      builder.connectTimeout(connectTimeout);
    }
    if (warmUpTimeout != null) {
      builder.warmUpTimeout(warmUpTimeout);
    }
    if (nearCacheSize != null) {
      builder.nearCacheBytes(nearCacheSize.toBytes());
    }
    if (zone != null) {
      builder.zone(zone);
    }
    return builder;
  }
}
