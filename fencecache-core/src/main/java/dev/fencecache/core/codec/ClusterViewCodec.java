package dev.fencecache.core.codec;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * The versioned encoding of a view, on the wire and as the value of {@link ClusterView#ROW_KEY}.
 */
public final class ClusterViewCodec {
  /** The fingerprint of an unknown cluster. It matches every other. */
  public static final long ANY_CLUSTER = 0;

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_LIST_SIZE = 16_384;

  private ClusterViewCodec() {}

  public static byte[] encodeView(ClusterView view) {
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer)
        .writeInt(FORMAT_VERSION)
        .writeLong(view.version())
        .writeList(
            view.members(),
            (out, member) ->
                out.writeString(member.id())
                    .writeEnum(member.role())
                    .writeString(member.host())
                    .writeInt(member.port()))
        .writeInt(view.copyCount())
        .writeList(view.uncachedPrefixes(), WireWriter::writeString);
    return ByteBufUtil.getBytes(buffer);
  }

  /**
   * Encodes the row. An uncached prefix in the primary's configuration file applies too, unless it
   * is among {@code removedPrefixes} and the primary has {@code clusterFingerprint}.
   */
  public static byte[] encodeRow(
      ClusterView view, List<String> removedPrefixes, long clusterFingerprint) {
    ByteBuf buffer = Unpooled.buffer().writeBytes(encodeView(view));
    new WireWriter(buffer)
        .writeList(removedPrefixes, WireWriter::writeString)
        .writeLong(clusterFingerprint);
    return ByteBufUtil.getBytes(buffer);
  }

  /** Restricts the removed prefixes of an {@link #encodeRow} result to one {@code clusterId}. */
  public static byte[] appendClusterId(byte[] row, int clusterId) {
    ByteBuf buffer = Unpooled.buffer().writeBytes(row);
    new WireWriter(buffer).writeInt(clusterId);
    return ByteBufUtil.getBytes(buffer);
  }

  /** Returns the argument of {@link #appendClusterId}, or 0 if the row has none. */
  public static int decodeClusterId(byte[] row) {
    return WireReader.decodeKnownFields(
        Unpooled.wrappedBuffer(row),
        in -> {
          readView(in);
          in.readAppended(ClusterViewCodec::readPrefixes, List.of());
          in.readAppended(WireReader::readLong, ANY_CLUSTER);
          return in.readAppended(WireReader::readInt, 0);
        });
  }

  /** Decodes the {@code removedPrefixes} of {@link #encodeRow}, or none for another cluster. */
  public static List<String> decodeRemovedPrefixes(byte[] row, long clusterFingerprint) {
    return WireReader.decodeKnownFields(
        Unpooled.wrappedBuffer(row),
        in -> {
          readView(in);
          List<String> prefixes = in.readAppended(ClusterViewCodec::readPrefixes, List.of());
          return readClusterMatch(in, clusterFingerprint) ? prefixes : List.of();
        });
  }

  /** Returns whether a cluster without {@code clusterFingerprint} published {@code row}. */
  public static boolean isForeignRow(byte[] row, long clusterFingerprint) {
    return WireReader.decodeKnownFields(
        Unpooled.wrappedBuffer(row),
        in -> {
          readView(in);
          in.readAppended(ClusterViewCodec::readPrefixes, List.of());
          return !readClusterMatch(in, clusterFingerprint);
        });
  }

  private static boolean readClusterMatch(WireReader in, long clusterFingerprint) {
    long publisher = in.readAppended(WireReader::readLong, ANY_CLUSTER);
    return publisher == clusterFingerprint
        || publisher == ANY_CLUSTER
        || clusterFingerprint == ANY_CLUSTER;
  }

  /** Decodes a view, or throws {@link MalformedMessageException}. */
  public static ClusterView decodeView(byte[] bytes) {
    return WireReader.decodeKnownFields(Unpooled.wrappedBuffer(bytes), ClusterViewCodec::readView);
  }

  private static ClusterView readView(WireReader in) {
    Limits.checkRange("view_format_version", in.readInt(), 1, FORMAT_VERSION);
    return new ClusterView(
        in.readLong(),
        in.readList(MAX_LIST_SIZE, ClusterViewCodec::readMember),
        in.readInt(),
        readPrefixes(in));
  }

  private static Member readMember(WireReader in) {
    return new Member(in.readString(), in.readEnum(Role.values()), in.readString(), in.readInt());
  }

  private static List<String> readPrefixes(WireReader in) {
    return in.readList(MAX_LIST_SIZE, WireReader::readString);
  }
}
