package dev.fencecache.gateway.shared;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.WireReader;
import dev.fencecache.core.codec.WireWriter;
import dev.fencecache.gateway.command.ResendIndex;
import dev.fencecache.gateway.command.ResendIndex.SavedEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the entries of a {@link ResendIndex} from a gateway that stops to its next process. An I/O
 * error is only logged, because a gateway needs no disk otherwise.
 */
public final class ResendIndexFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResendIndexFile.class);

  private final Path directory;
  private final Path file;
  private final InstantSource clock;

  public ResendIndexFile(Path directory, InstantSource clock) {
    this.directory = directory;
    this.file = directory.resolve("unconfirmed-writes");
    this.clock = clock;
  }

  /** Creates the file, unless {@code entries} is empty. */
  public void writeEntries(List<SavedEntry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    ByteBuf buffer = Unpooled.buffer();
    new WireWriter(buffer).writeList(entries, this::writeEntry);
    try {
      Files.createDirectories(directory);
      Files.write(file, ByteBufUtil.getBytes(buffer));
    } catch (IOException e) {
      LOGGER.warn(
          "Cannot write file={}, so resends of earlier writes will not be recognized: {}",
          file,
          e.toString());
    }
  }

  /** Returns the entries and deletes the file, so that no later process uses outdated ones. */
  public List<SavedEntry> takeEntries() {
    if (!Files.exists(file)) {
      return List.of();
    }
    try {
      ByteBuf buffer = Unpooled.wrappedBuffer(Files.readAllBytes(file));
      Files.delete(file);
      return WireReader.decodeFully(
          buffer, in -> in.readList(ResendIndex.MAX_SAVED_ENTRY_COUNT, this::readEntry));
    } catch (IOException | MalformedMessageException e) {
      LOGGER.warn(
          "Cannot read file={}, so resends of earlier writes will not be recognized: {}",
          file,
          e.toString());
      return List.of();
    }
  }

  private void writeEntry(WireWriter out, SavedEntry entry) {
    out.writeObject(entry.reply(), GatewayMessageCodec::writeLostReply)
        .writeLong(clock.millis() - entry.age().toMillis());
  }

  private SavedEntry readEntry(WireReader in) {
    return new SavedEntry(
        GatewayMessageCodec.readLostReply(in),
        Duration.ofMillis(Math.max(0, clock.millis() - in.readLong())));
  }
}
