package dev.fencecache.store.disk;

import dev.fencecache.store.state.SnapshotBlocks;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.security.MessageDigest;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Reads a snapshot file in the chunks that Ratis installs on a follower. The reader of Ratis would
 * pass damaged bytes on, and leaves the file open if a transfer is abandoned. Not thread-safe.
 */
public final class SnapshotChunkReader implements Closeable {
  private static final int TARGET_CHUNK_BYTES = 900_000;

  private final String fileName;
  private final FrameReader reader;
  private final MessageDigest digest = MD5FileUtil.newMD5();
  private final ByteString.Output buffer = ByteString.newOutput();
  private int chunkIndex;

  public SnapshotChunkReader(SnapshotFile file) throws IOException {
    fileName = RaftStorageDirectory.STATE_MACHINE_DIR_NAME + "/" + file.path().getFileName();
    reader = new FrameReader(file.path(), file.ioMode());
  }

  /** Returns the next chunk, or throws {@link DamagedDataException}. The last one is "done". */
  public FileChunkProto readChunk() throws IOException {
    long offset = reader.getByteCount();
    buffer.reset();
    if (chunkIndex == 0) {
      // The name and the header are not sequences of records.
      copyFrame();
      copyFrame();
    }
    boolean done = false;
    while (!done && buffer.size() < TARGET_CHUNK_BYTES) {
      done = SnapshotBlocks.isLastBlock(copyFrame());
    }
    ByteString data = buffer.toByteString();
    data.asReadOnlyByteBufferList().forEach(digest::update);
    return FileChunkProto.newBuilder()
        .setFilename(fileName)
        .setOffset(offset)
        .setChunkIndex(chunkIndex++)
        .setData(data)
        .setDone(done)
        .setFileDigest(done ? ByteString.copyFrom(digest.digest()) : ByteString.EMPTY)
        .build();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private byte[] copyFrame() throws IOException {
    byte[] block = reader.readBlock();
    var output = new DataOutputStream(buffer);
    output.writeInt(block.length);
    output.write(block);
    output.writeInt(reader.getChecksum());
    return block;
  }
}
