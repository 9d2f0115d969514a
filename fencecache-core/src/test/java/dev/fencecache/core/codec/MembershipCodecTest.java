package dev.fencecache.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipCodecTest {
  private static final ReadPolicy POLICY = new ReadPolicy(List.of("stock:"));

  @Test
  void keepsLocationOfEachMember() {
    var member = new Member("cache-1", Role.CACHE, "host", 7400, new Location("zone-a"));
    var row = new MembershipRow(new Membership(3, List.of(member), 2), POLICY, 11, 5);

    assertThat(MembershipCodec.decodeRow(MembershipCodec.encodeRow(row))).isEqualTo(row);
  }

  @Test
  void decodesFormat1WithAndWithoutAppendedFields() {
    var membership = new Membership(3, List.of(new Member("cache-1", Role.CACHE, "host", 7400)), 2);
    ByteBuf buffer = Unpooled.buffer();
    var out = new WireWriter(buffer);
    out.writeInt(1)
        .writeLong(3)
        .writeList(
            List.of("cache-1"),
            (writer, id) ->
                writer.writeString(id).writeEnum(Role.CACHE).writeString("host").writeInt(7400))
        .writeInt(2)
        .writeList(POLICY.uncachedPrefixes(), WireWriter::writeString);
    assertThat(MembershipCodec.decodeRow(ByteBufUtil.getBytes(buffer)))
        .isEqualTo(new MembershipRow(membership, POLICY));

    out.writeList(List.of("removed:"), WireWriter::writeString).writeLong(11).writeInt(5);
    assertThat(MembershipCodec.decodeRow(ByteBufUtil.getBytes(buffer)))
        .isEqualTo(new MembershipRow(membership, POLICY, 11, 5));
  }
}
