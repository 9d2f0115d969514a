package dev.fencecache.core.codec;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;

/**
 * The versioned encoding of a membership, on the wire and as the value of {@link
 * Membership#ROW_KEY}.
 */
public final class MembershipCodec {
  /** The fingerprint of an unknown cluster. It matches every other. */
  public static final long ANY_CLUSTER = 0;

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_LIST_SIZE = 16_384;

  private MembershipCodec() {}

  public static byte[] encodeMembership(Membership membership) {
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer)
        .writeInt(FORMAT_VERSION)
        .writeLong(membership.version())
        .writeList(
            membership.members(),
            (out, member) ->
                out.writeString(member.id())
                    .writeEnum(member.role())
                    .writeString(member.host())
                    .writeInt(member.port()))
        .writeInt(membership.copyCount())
        .writeList(membership.uncachedPrefixes(), WireWriter::writeString);
    return ByteBufUtil.getBytes(buffer);
  }

  /**
   * Encodes the row. An uncached prefix in the primary's configuration file applies too, unless it
   * is among {@code removedPrefixes} and the primary has {@code clusterHash}.
   */
  public static byte[] encodeRow(
      Membership membership, List<String> removedPrefixes, long clusterHash) {
    ByteBuf buffer = Unpooled.buffer().writeBytes(encodeMembership(membership));
    new WireWriter(buffer)
        .writeList(removedPrefixes, WireWriter::writeString)
        .writeLong(clusterHash);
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
          readMembership(in);
          in.readAppended(MembershipCodec::readPrefixes, List.of());
          in.readAppended(WireReader::readLong, ANY_CLUSTER);
          return in.readAppended(WireReader::readInt, 0);
        });
  }

  /** Decodes the {@code removedPrefixes} of {@link #encodeRow}, or none for another cluster. */
  public static List<String> decodeRemovedPrefixes(byte[] row, long clusterHash) {
    return WireReader.decodeKnownFields(
        Unpooled.wrappedBuffer(row),
        in -> {
          readMembership(in);
          List<String> prefixes = in.readAppended(MembershipCodec::readPrefixes, List.of());
          return readClusterMatch(in, clusterHash) ? prefixes : List.of();
        });
  }

  /** Returns whether a cluster without {@code clusterHash} published {@code row}. */
  public static boolean isForeignRow(byte[] row, long clusterHash) {
    return WireReader.decodeKnownFields(
        Unpooled.wrappedBuffer(row),
        in -> {
          readMembership(in);
          in.readAppended(MembershipCodec::readPrefixes, List.of());
          return !readClusterMatch(in, clusterHash);
        });
  }

  private static boolean readClusterMatch(WireReader in, long clusterHash) {
    long publisher = in.readAppended(WireReader::readLong, ANY_CLUSTER);
    return publisher == clusterHash || publisher == ANY_CLUSTER || clusterHash == ANY_CLUSTER;
  }

  /** Decodes a membership, or throws {@link MalformedMessageException}. */
  public static Membership decodeMembership(byte[] bytes) {
    return WireReader.decodeKnownFields(
        Unpooled.wrappedBuffer(bytes), MembershipCodec::readMembership);
  }

  private static Membership readMembership(WireReader in) {
    Limits.checkRange("membership_format_version", in.readInt(), 1, FORMAT_VERSION);
    return new Membership(
        in.readLong(),
        in.readList(MAX_LIST_SIZE, MembershipCodec::readMember),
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
