package dev.fencecache.benchmarks.operations;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PemFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.URLConnection;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import javax.net.SocketFactory;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.Jedis;

/** Blocking reads through a gateway, over one RESP and one HTTP connection. */
public final class GatewayOperations implements AutoCloseable {
  private final @Nullable SSLSocketFactory tlsFactory;
  private final String credential;
  private final String keysUrl;
  private final Jedis jedis;

  public GatewayOperations(Deployment deployment) {
    MemberConfig gateway = deployment.config().getMembers(Role.GATEWAY).getFirst();
    boolean tls = deployment.config().tls();
    tlsFactory =
        tls
            ? PemFiles.createClientContext(deployment.secrets().getAuthorityCertificateFile())
                .getSocketFactory()
            : null;
    credential = deployment.secrets().readCredential(Permission.READ);
    keysUrl =
        (tls ? "https://" : "http://")
            + gateway.formatAddress(Objects.requireNonNull(gateway.httpPort()))
            + "/v1/keys/";
    jedis =
        new Jedis(
            () -> openRespSocket(gateway),
            DefaultJedisClientConfig.builder()
                .serverDefaultProtocol()
                .password(credential)
                .build());
  }

  List<BenchmarkOperation> listReads(Dataset rows) {
    return List.of(
        createRead("resp_get", rows, id -> jedis.get(rows.encodeKey(id))),
        createRead("http_get", rows, id -> readOverHttp(rows.formatKey(id))));
  }

  @Override
  public void close() {
    jedis.close();
  }

  private static BenchmarkOperation createRead(
      String name, Dataset rows, IntFunction<byte[]> reader) {
    return BenchmarkOperation.ofBlocking(
        name,
        1,
        () -> {
          int id = rows.drawUniformId();
          rows.checkValue(id, ByteBuffer.wrap(reader.apply(id)));
        });
  }

  private Socket openRespSocket(MemberConfig gateway) {
    try {
      Socket socket =
          Objects.requireNonNullElse(tlsFactory, SocketFactory.getDefault())
              .createSocket(gateway.host(), Objects.requireNonNull(gateway.respPort()));
      socket.setTcpNoDelay(true);
      socket.setSoTimeout((int) BenchmarkCluster.TIMEOUT.toMillis());
      return socket;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public byte[] readOverResp(String key) {
    return jedis.get(key.getBytes(UTF_8));
  }

  public byte[] readOverHttp(String key) {
    try {
      URLConnection connection = URI.create(keysUrl + key).toURL().openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tlsFactory);
      }
      connection.setReadTimeout((int) BenchmarkCluster.TIMEOUT.toMillis());
      connection.setRequestProperty("Authorization", "Bearer " + credential);
      try (InputStream body = connection.getInputStream()) {
        return body.readAllBytes();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
