package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.data.Permit;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Draws permits. A gateway never draws one ahead of its request, since an edit that was
 * acknowledged in between would count as the later one.
 */
public final class PermitCommand extends Command {
  /** The approximate heap size of the command, and of each permit. */
  private static final int OVERHEAD_BYTES = 64;

  private final int count;
  private final Consumer<PermitCommand> replyWriter;
  private @Nullable List<Permit> permits;
  private @Nullable ErrorReply error;

  /** {@code count} is from 1 to {@link Permit#MAX_DRAW_COUNT}. */
  public PermitCommand(int count, Consumer<PermitCommand> replyWriter) {
    this.count = count;
    this.replyWriter = replyWriter;
  }

  /** Serves {@code commands} by one draw, so that their permits rise in their order. */
  static void drawPermits(CommandQueue queue, List<PermitCommand> commands) {
    queue
        .getClient()
        .drawPermits(
            commands.stream().mapToInt(PermitCommand::getCount).sum(),
            Callbacks.of(
                drawn -> {
                  int startIndex = 0;
                  for (PermitCommand command : commands) {
                    command.permits = drawn.subList(startIndex, startIndex + command.count);
                    startIndex += command.count;
                  }
                  queue.advance();
                },
                failure -> {
                  commands.forEach(command -> command.error = ErrorReply.of(failure));
                  queue.advance();
                }));
  }

  public @Nullable ErrorReply getError() {
    return error;
  }

  /** Returns the text of each permit, for a command that has no error. */
  public List<String> formatPermits() {
    return requireNonNull(permits).stream().map(Permit::format).toList();
  }

  int getCount() {
    return count;
  }

  @Override
  boolean isBarrier() {
    return true;
  }

  @Override
  boolean tryWriteReply() {
    if (permits == null && error == null) {
      return false;
    }
    replyWriter.accept(this);
    return true;
  }

  @Override
  long getByteCount() {
    return OVERHEAD_BYTES * (count + 1L);
  }
}
