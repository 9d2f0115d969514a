package dev.fencecache.transport;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * TLS 1.3 from PEM files. New connections use files that were replaced since the start, once they
 * are valid and the key matches the certificate. Thread-safe.
 */
public final class TlsContexts {
  static {
    NettyDefaults.applyDefaults();
  }

  private static final String PROTOCOL = "TLSv1.3";
  private static final String HOST_NAME_CHECK = "HTTPS";

  private final ReloadingContext clientContext;
  private final @Nullable ReloadingContext serverContext;
  private final Path caFile;
  // Few processes need it, and loading the JDK's TLS takes time.
  private @Nullable ReloadingContext jdkClientContext;

  private TlsContexts(Path caFile, @Nullable ReloadingContext serverContext) {
    this.caFile = caFile;
    this.clientContext = new ReloadingContext(List.of(caFile), () -> createClientBuilder(caFile));
    this.serverContext = serverContext;
  }

  /** Loads contexts that trust only {@code caFile} and verify the server's host name. */
  public static TlsContexts loadForClient(Path caFile) {
    return new TlsContexts(caFile, null);
  }

  /** Loads contexts that can also accept connections. {@code keyFile} is unencrypted PKCS #8. */
  public static TlsContexts loadForNode(Path caFile, Path certificateFile, Path keyFile) {
    return new TlsContexts(
        caFile,
        new ReloadingContext(
            List.of(certificateFile, keyFile),
            // A server verifies no peer, but would otherwise load the JDK's hundred authorities.
            () -> createServerBuilder(certificateFile, keyFile).trustManager(caFile.toFile())));
  }

  public SslHandler createClientHandler(ByteBufAllocator allocator, String host, int port) {
    return clientContext.getContext().newHandler(allocator, host, port);
  }

  /** Returns the JDK's TLS over {@code socket}, after its handshake. Blocks. */
  Socket connectSocket(Socket socket, String host, int port) throws IOException {
    var secured =
        (SSLSocket)
            loadJdkClientContext()
                .context()
                .getSocketFactory()
                .createSocket(socket, host, port, /* autoClose= */ true);
    SSLParameters parameters = secured.getSSLParameters();
    parameters.setProtocols(new String[] {PROTOCOL});
    parameters.setEndpointIdentificationAlgorithm(HOST_NAME_CHECK);
    secured.setSSLParameters(parameters);
    secured.startHandshake();
    return secured;
  }

  SslHandler createServerHandler(ByteBufAllocator allocator) {
    return Objects.requireNonNull(serverContext, "a TLS listener needs a certificate and a key")
        .getContext()
        .newHandler(allocator);
  }

  private synchronized JdkSslContext loadJdkClientContext() {
    if (jdkClientContext == null) {
      jdkClientContext =
          new ReloadingContext(
              List.of(caFile), () -> createClientBuilder(caFile).sslProvider(SslProvider.JDK));
    }
    return (JdkSslContext) jdkClientContext.getContext();
  }

  private static SslContextBuilder createClientBuilder(Path caFile) {
    return SslContextBuilder.forClient()
        .trustManager(caFile.toFile())
        .endpointIdentificationAlgorithm(HOST_NAME_CHECK);
  }

  /** Netty would read the key with Bouncy Castle, whose loading delays a node's start. */
  private static SslContextBuilder createServerBuilder(Path certificateFile, Path keyFile) {
    try {
      List<X509Certificate> chain = PemReader.readCertificates(certificateFile);
      return SslContextBuilder.forServer(PemReader.readPrivateKey(keyFile, chain.get(0)), chain);
    } catch (IOException | UncheckedIOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(e);
    }
  }

  private static final class ReloadingContext {
    private final List<Path> files;
    private final Supplier<SslContextBuilder> builderFactory;
    private List<Long> fileStamps;
    private SslContext context;

    ReloadingContext(List<Path> files, Supplier<SslContextBuilder> builderFactory) {
      this.files = files;
      this.builderFactory = builderFactory;
      this.fileStamps = readFileStamps();
      this.context = NettyDefaults.callOnNewThread(this::buildContext);
    }

    synchronized SslContext getContext() {
      List<Long> currentStamps = readFileStamps();
      if (!currentStamps.equals(fileStamps)) {
        fileStamps = currentStamps;
        try {
          context = buildContext();
        } catch (IllegalArgumentException e) {
          LoggerFactory.getLogger(TlsContexts.class)
              .warn("Keeping the previous TLS context: {}", e.getMessage());
        }
      }
      return context;
    }

    private List<Long> readFileStamps() {
      return files.stream()
          .map(Path::toFile)
          .flatMap(file -> Stream.of(file.lastModified(), file.length()))
          .toList();
    }

    private SslContext buildContext() {
      try {
        SslContextBuilder builder = builderFactory.get();
        if (!NettyDefaults.mayLoadNativeLibraries()) {
          builder.sslProvider(SslProvider.JDK);
        }
        // The key store stays in memory, and JKS avoids the slow key derivation of PKCS #12.
        return builder.protocols(PROTOCOL).keyStoreType("JKS").build();
      } catch (SSLException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "cannot load TLS files=" + files + ": " + e.getMessage(), e);
      }
    }
  }
}
