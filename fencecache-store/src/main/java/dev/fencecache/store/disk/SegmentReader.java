package dev.fencecache.store.disk;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * A cursor over the valid entries of a Ratis log segment. It reuses one buffer for all segments,
 * and unlike the reader of Ratis uses the processor's CRC instruction. Not thread-safe.
 *
 * <pre>segment = "RaftLog1" (length:varint entry crc32c:int32)* zeroes</pre>
 */
final class SegmentReader {
  private static final byte[] HEADER = "RaftLog1".getBytes(StandardCharsets.US_ASCII);
  private static final int READ_BYTES = 256 * 1024;

  private byte[] bytes = new byte[HEADER.length];

  private int fileLength;
  private int offset;
  private int entryOffset;
  private int entryLength;

  /** Reads the first {@code byteCount} bytes of the file, and moves before its first entry. */
  void openSegment(Path path, int byteCount) throws IOException {
    fileLength = byteCount;
    if (fileLength > bytes.length) {
      bytes = new byte[fileLength + fileLength / 8];
    }
    var input = new DataInputStream(Files.newInputStream(path));
    try (input) {
      for (int start = 0; start < fileLength; start += READ_BYTES) {
        input.readFully(bytes, start, Math.min(READ_BYTES, fileLength - start));
      }
    } catch (IOException e) {
      throw DamagedDataException.classifyReadFailure(path, e);
    }
    boolean hasHeader =
        Arrays.equals(bytes, 0, Math.min(fileLength, HEADER.length), HEADER, 0, HEADER.length);
    offset = hasHeader ? HEADER.length : 0;
  }

  /** Moves to the next entry if there is a valid one, and otherwise stays at the current entry. */
  boolean advanceEntry() throws IOException {
    if (offset == 0) {
      return false;
    }
    CodedInputStream input = CodedInputStream.newInstance(bytes, offset, fileLength - offset);
    try {
      int length = input.readRawVarint32();
      input.skipRawBytes(length);
      var checksum = new CRC32C();
      checksum.update(bytes, offset, input.getTotalBytesRead());
      if (Integer.reverseBytes(input.readFixed32()) != (int) checksum.getValue()) {
        return false;
      }
      offset += input.getTotalBytesRead();
      entryOffset = offset - Integer.BYTES - length;
      entryLength = length;
      return true;
    } catch (InvalidProtocolBufferException e) {
      return false;
    }
  }

  /** Returns the current entry, whose data is valid until the next {@link #openSegment}. */
  LogEntryProto parseEntry() throws IOException {
    CodedInputStream input =
        UnsafeByteOperations.unsafeWrap(bytes, entryOffset, entryLength).newCodedInput();
    input.enableAliasing(true);
    return LogEntryProto.parseFrom(input);
  }

  /** Returns the current entry with its own copy of the data. */
  LogEntryProto copyEntry() throws IOException {
    return LogEntryProto.parser().parseFrom(bytes, entryOffset, entryLength);
  }

  /** Returns the end of the current entry, or 0 if the file has no valid header. */
  int getOffset() {
    return offset;
  }

  /** Returns the segment through the end of the current entry. */
  byte[] copyReadBytes() {
    return Arrays.copyOf(bytes, offset);
  }

  /** Returns whether anything but zeroes follows the current entry. */
  boolean hasUnreadData() {
    return IntStream.range(offset, fileLength).anyMatch(index -> bytes[index] != 0);
  }
}
