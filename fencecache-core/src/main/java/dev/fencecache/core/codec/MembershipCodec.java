package dev.fencecache.core.codec;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.Function;

/** Encodes memberships and read policies, on the wire and as the row {@link Membership#ROW_KEY}. */
public final class MembershipCodec {
  private static final int ROW_FORMAT_VERSION = 2;
  private static final int MAX_LIST_SIZE = 16_384;

  private MembershipCodec() {}

  public static byte[] encodeRow(MembershipRow row) {
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer)
        .writeInt(ROW_FORMAT_VERSION)
        .writeObject(row.membership(), MembershipCodec::writeMembership)
        .writeObject(row.readPolicy(), MembershipCodec::writeReadPolicy)
        .writeLong(row.clusterHash())
        .writeInt(row.clusterId());
    return ByteBufUtil.getBytes(buffer);
  }

  /** Decodes a row of any release, or throws {@link MalformedMessageException}. */
  public static MembershipRow decodeRow(byte[] bytes) {
    return WireReader.decodeKnownFields(Unpooled.wrappedBuffer(bytes), MembershipCodec::readRow);
  }

  static void writeMembership(WireWriter out, Membership membership) {
    out.writeLong(membership.version())
        .writeList(
            membership.members(),
            (writer, member) ->
                writer
                    .writeString(member.id())
                    .writeEnum(member.role())
                    .writeString(member.host())
                    .writeInt(member.port())
                    .writeString(member.location().zone()))
        .writeInt(membership.copyCount());
  }

  static Membership readMembership(WireReader in) {
    return readMembership(in, reader -> new Location(reader.readString()));
  }

  static void writeReadPolicy(WireWriter out, ReadPolicy policy) {
    out.writeList(policy.uncachedPrefixes(), WireWriter::writeString);
  }

  static ReadPolicy readReadPolicy(WireReader in) {
    return new ReadPolicy(in.readList(MAX_LIST_SIZE, WireReader::readString));
  }

  private static MembershipRow readRow(WireReader in) {
    int formatVersion = in.readInt();
    Limits.checkRange("membership_format_version", formatVersion, 1, ROW_FORMAT_VERSION);
    return formatVersion == 1
        ? readFormat1Row(in)
        : new MembershipRow(readMembership(in), readReadPolicy(in), in.readLong(), in.readInt());
  }

  /** Format 1 has no locations, and can end after the prefixes or after any later field. */
  private static MembershipRow readFormat1Row(WireReader in) {
    Membership membership = readMembership(in, reader -> Location.UNKNOWN);
    ReadPolicy policy = readReadPolicy(in);
    // Skips the list of removed prefixes.
    in.readAppended(MembershipCodec::readReadPolicy, ReadPolicy.CACHE_ALL);
    return new MembershipRow(
        membership,
        policy,
        in.readAppended(WireReader::readLong, MembershipRow.ANY_CLUSTER),
        in.readAppended(WireReader::readInt, 0));
  }

  private static Membership readMembership(
      WireReader in, Function<WireReader, Location> locationDecoder) {
    return new Membership(
        in.readLong(),
        in.readList(
            MAX_LIST_SIZE,
            reader ->
                new Member(
                    reader.readString(),
                    reader.readEnum(Role.values()),
                    reader.readString(),
                    reader.readInt(),
                    locationDecoder.apply(reader))),
        in.readInt());
  }
}
