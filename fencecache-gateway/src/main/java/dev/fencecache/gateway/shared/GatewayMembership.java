package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.WireReader;
import dev.fencecache.core.codec.WireWriter;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Write;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * One version of the row {@link Region#getRosterKey}, which lists the gateways that may reply to
 * callers.
 *
 * @param entries for each gateway, {@link #NOT_SUSPECTED} or else the roster version that its
 *     suspicion replaced, which identifies that suspicion
 */
record GatewayMembership(long historyId, long version, Map<Member, Long> entries) {
  static final Long NOT_SUSPECTED = Answer.NO_VERSION;
  static final GatewayMembership UNKNOWN =
      new GatewayMembership(LogPosition.NO_HISTORY, Answer.NO_VERSION, Map.of());

  private static final int FORMAT_VERSION = 1;
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** Decodes the row, or throws {@link MalformedMessageException}. */
  static GatewayMembership decodeAnswer(Answer answer) {
    var entries = new LinkedHashMap<Member, Long>();
    if (answer.value() != null) {
      WireReader.decodeFully(Unpooled.wrappedBuffer(answer.value()), GatewayMembership::readEntries)
          .forEach(entry -> entries.put(entry.getKey(), entry.getValue()));
    }
    return new GatewayMembership(answer.historyId(), answer.version(), entries);
  }

  boolean hasGateway(Member gateway) {
    return entries.containsKey(gateway);
  }

  List<Member> listPeers(Member self) {
    return entries.keySet().stream().filter(gateway -> !gateway.equals(self)).toList();
  }

  boolean hasUnsuspectedGateway(Member gateway) {
    return NOT_SUSPECTED.equals(entries.get(gateway));
  }

  /** Returns the write that stores {@code newEntries} if the row still has this version. */
  Write createReplacement(Key rowKey, Map<Member, Long> newEntries) {
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer)
        .writeInt(FORMAT_VERSION)
        .writeList(
            List.copyOf(newEntries.entrySet()),
            (out, entry) ->
                out.writeObject(entry.getKey(), GatewayMessageCodec::writeGateway)
                    .writeLong(entry.getValue()));
    return new Write(rowKey, ByteBufUtil.getBytes(buffer), version);
  }

  private static List<Map.Entry<Member, Long>> readEntries(WireReader in) {
    Limits.checkRange("roster_format_version", in.readInt(), 1, FORMAT_VERSION);
    return in.readList(
        MAX_ENTRY_COUNT,
        entry -> Map.entry(GatewayMessageCodec.readGateway(entry), entry.readLong()));
  }
}
