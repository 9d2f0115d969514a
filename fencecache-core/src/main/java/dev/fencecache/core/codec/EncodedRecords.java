package dev.fencecache.core.codec;

import dev.fencecache.core.data.OutboxRecord;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.AbstractList;
import java.util.List;

/** An immutable list of records with its wire encoding, which many messages can share. */
public final class EncodedRecords extends AbstractList<OutboxRecord> {
  private final List<OutboxRecord> records;
  private final byte[] bytes;

  public EncodedRecords(List<OutboxRecord> records) {
    this.records = List.copyOf(records);
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer).writeList(records, DataCodec::writeRecord);
    bytes = ByteBufUtil.getBytes(buffer);
    buffer.release();
  }

  static void writeRecords(WireWriter out, List<OutboxRecord> records) {
    if (records instanceof EncodedRecords encoded) {
      out.writeEncoded(encoded.bytes);
    } else {
      out.writeList(records, DataCodec::writeRecord);
    }
  }

  public int getByteCount() {
    return bytes.length;
  }

  @Override
  public OutboxRecord get(int index) {
    return records.get(index);
  }

  @Override
  public int size() {
    return records.size();
  }
}
