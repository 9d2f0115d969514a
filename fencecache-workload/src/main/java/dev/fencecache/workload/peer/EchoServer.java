package dev.fencecache.workload.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.process.JavaCommand;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.traffic.Table;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * A server with no cache logic, which measures what the machines charge for a remote read. It
 * answers each key with the row's initial value, so its answers are stale after any write.
 */
public final class EchoServer extends SimpleChannelInboundHandler<ByteBuf> {
  private final Table table;

  private EchoServer(Table table) {
    this.table = table;
  }

  static ProcessBuilder createCommand(
      Workload workload, Deployment deployment, ServerAddress server) {
    return JavaCommand.create(
        List.of(
            "-XX:+UseSerialGC",
            "-Xmn16m",
            "-Xmx256m",
            "-XX:-UsePerfData",
            "-Dio.netty.leakDetection.level=disabled"),
        EchoServer.class,
        List.of(
            deployment.configFile().toString(),
            server.id(),
            new String(Json.formatCompact(workload.keyspace()), UTF_8),
            Long.toString(workload.seed())));
  }

  public static void main(String[] arguments) throws IOException {
    Deployment deployment = Deployment.load(Path.of(arguments[0]));
    ServerAddress server =
        ServerAddress.readList(deployment).stream()
            .filter(address -> address.id().equals(arguments[1]))
            .findFirst()
            .orElseThrow();
    var table =
        new Table(
            Json.parse(arguments[2].getBytes(UTF_8), Workload.Keyspace.class),
            Long.parseLong(arguments[3]));
    Secrets secrets = deployment.secrets();
    SslContext tls =
        deployment.config().tls()
            ? SslContextBuilder.forServer(
                    secrets.getCertificateFile(server.certificateId()).toFile(),
                    secrets.getKeyFile(server.certificateId()).toFile())
                .build()
            : null;
    new ServerBootstrap()
        .group(
            new MultiThreadIoEventLoopGroup(
                1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()))
        .channel(
            Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (tls != null) {
                  channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel
                    .pipeline()
                    .addLast(
                        new LengthFieldBasedFrameDecoder(
                            Short.BYTES + Limits.MAX_KEY_BYTES, 0, Short.BYTES, 0, Short.BYTES),
                        new EchoServer(table));
              }
            })
        .bind(server.host(), server.port())
        .syncUninterruptibly();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf key) {
    int id = table.getKeyFormat().parseId(key.toString(UTF_8));
    byte[] entry =
        id < table.getRowCount()
            ? CacheAsideClient.encodeEntry(0, 1, table.createInitialValue(id))
            : CacheAsideClient.encodeEntry(0, Answer.NO_VERSION, new byte[0]);
    byte[] line = (entry.length + "\r\n").getBytes(UTF_8);
    ByteBuf reply =
        context.alloc().buffer(line.length + entry.length + PipelinedConnection.LINE_END.length);
    var _ =
        context.write(
            reply.writeBytes(line).writeBytes(entry).writeBytes(PipelinedConnection.LINE_END));
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.flush();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    System.err.println(
        "Closing the connection of address=" + context.channel().remoteAddress() + ": " + error);
    var _ = context.close();
  }
}
