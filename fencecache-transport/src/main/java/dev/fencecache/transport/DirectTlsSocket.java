package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts between a {@link DirectSocket} and the event loop's reused buffers, once
 * the channel's TLS handler has finished the handshake. The handler stays usable in between,
 * because the native engine itself holds an incomplete record. Confined to the event loop.
 */
final class DirectTlsSocket implements ByteStream {
  private static final int MAX_RECORD_CONTENT_BYTES = 16 * 1024;

  /** Leaves room for the records' overhead in the buffer. */
  private static final int MAX_WRITE_BYTES = BufferCache.READ_BUFFER_BYTES / 2;

  private static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  private final DirectSocket socket;
  private final ReferenceCountedOpenSslEngine engine;
  private final BufferCache buffers;

  DirectTlsSocket(DirectSocket socket, ReferenceCountedOpenSslEngine engine, BufferCache buffers) {
    this.socket = socket;
    this.engine = engine;
    this.buffers = buffers;
  }

  @Override
  public int readBytes(ByteBuf target, int maxBytes) {
    ByteBuf records = buffers.borrowRecordBuffer();
    int byteCount = socket.readBytes(records, maxBytes);
    if (byteCount <= 0) {
      return byteCount;
    }
    ByteBuffer input = records.internalNioBuffer(0, byteCount);
    ByteBuffer output = target.internalNioBuffer(target.writerIndex(), target.writableBytes());
    try {
      SSLEngineResult result = engine.unwrap(input, output);
      target.writerIndex(target.writerIndex() + result.bytesProduced());
      if (result.getStatus() == SSLEngineResult.Status.CLOSED) {
        return -1;
      }
      if (input.hasRemaining()
          || result.getHandshakeStatus() != SSLEngineResult.HandshakeStatus.NOT_HANDSHAKING) {
        throw new SSLException("a record is invalid");
      }
      return byteCount;
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public int getMaxExcessBytes() {
    return MAX_RECORD_CONTENT_BYTES;
  }

  @Override
  public boolean writeBytes(ByteBuf source) {
    return writeBytes(source, NO_BYTES);
  }

  @Override
  public boolean writeBytes(ByteBuf head, ByteBuffer tail) {
    while (head.isReadable() || tail.hasRemaining()) {
      if (!socket.isIdle()) {
        return false;
      }
      ByteBuf records = buffers.borrowRecordBuffer();
      head.skipBytes(
          encryptBytes(head.internalNioBuffer(head.readerIndex(), head.readableBytes()), records));
      if (!head.isReadable()) {
        encryptBytes(tail, records);
      }
      if (!records.isReadable()) {
        return false;
      }
      socket.writeOrQueueBytes(records);
    }
    return true;
  }

  /** Appends records up to about {@link #MAX_WRITE_BYTES}, and returns the bytes consumed. */
  private int encryptBytes(ByteBuffer source, ByteBuf records) {
    int startPosition = source.position();
    try {
      while (source.hasRemaining() && records.writerIndex() < MAX_WRITE_BYTES) {
        int index = records.writerIndex();
        int recordBytes =
            engine
                .wrap(source, records.internalNioBuffer(index, records.writableBytes()))
                .bytesProduced();
        if (recordBytes == 0) {
          break;
        }
        records.writerIndex(index + recordBytes);
      }
    } catch (SSLException e) {
      // The engine has shut down, so the caller's next write to the channel fails too.
    }
    return source.position() - startPosition;
  }
}
