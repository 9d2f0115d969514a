package dev.fencecache.core.codec;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.CacheMessage;
import io.netty.buffer.ByteBuf;

/**
 * Wire encodings of {@link CacheMessage.Get} and {@link CacheMessage.Hit}, which are most of the
 * traffic. A hit's value comes last, so that it can be sent from where it is stored.
 */
public final class ReadCodec {
  /** The length of an encoded hit without its value. */
  public static final int HIT_HEADER_BYTES = 1 + 5 * Long.BYTES + Integer.BYTES;

  static final int GET_TYPE_ID = 96;
  public static final int HIT_TYPE_ID = 97;

  private ReadCodec() {}

  /** Writes the encoding of {@code hit.toMessage()} up to the bytes of its value. */
  public static void writeHitHeader(ByteBuf buffer, BorrowedHit hit) {

    buffer
        .writeByte(HIT_TYPE_ID)
        .writeLong(hit.callId())
        .writeLong(hit.historyId())
        .writeLong(hit.version())
        .writeLong(hit.validFrom())
        .writeLong(hit.validThrough())
        .writeInt(hit.storage() == null ? -1 : hit.valueBytes());
  }

  static void writeHit(WireWriter out, CacheMessage.Hit hit) {
    Answer answer = hit.answer();
    out.writeLong(hit.callId())
        .writeLong(answer.historyId())
        .writeLong(answer.version())
        .writeLong(answer.validFrom())
        .writeLong(answer.validThrough())
        .writeNullableBytes(answer.value());
  }

  static CacheMessage.Hit readHit(WireReader in) {
    long callId = in.readLong();
    long historyId = in.readLong();
    long version = in.readLong();
    long validFrom = in.readLong();
    long validThrough = in.readLong();
    byte[] value = in.readNullableBytes(Limits.MAX_VALUE_BYTES);
    return new CacheMessage.Hit(
        callId, new Answer(historyId, value, version, validFrom, validThrough));
  }

  static void writeGet(WireWriter out, CacheMessage.Get get) {
    out.writeLong(get.callId())
        .writeKey(get.key())
        .writeLong(get.historyId())
        .writeLong(get.floor())
        .writeInt(get.maxValueBytes())
        .writeBoolean(get.hitOnly())
        .writeBoolean(get.awaitsStream())
        .writeBoolean(get.acceptsBacklog());
  }

  static CacheMessage.Get readGet(WireReader in) {
    return new CacheMessage.Get(
        in.readLong(),
        in.readKey(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        in.readBoolean(),
        in.readBoolean(),
        in.readAppended(WireReader::readBoolean, false));
  }
}
