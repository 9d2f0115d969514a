package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Write;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.gateway.command.CommitCommand;
import dev.fencecache.gateway.command.CommitRequest;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates the commands that draw permits and commit rows. */
final class CommitCommands {
  private CommitCommands() {}

  /** Returns the request's operation, or null if it is not one of these commands. */
  static @Nullable RespOperation translateRequest(RespRequest request) {
    return switch (request.getName()) {
      case "DB.PERMIT" -> translateDraw(request);
      case "DB.PUT" -> translateWrite(request, request.takeKey(), request.takeBytes());
      case "DB.DELETE" -> translateWrite(request, request.takeKey(), null);
      case "DB.COMMIT" -> translateTransaction(request);
      default -> null;
    };
  }

  /** Returns the commands to type in place of {@code request}, which is a write. */
  static String formatPermitUsage(RespRequest request) {
    return "draw a permit with DB.PERMIT, then send "
        + (List.of("DB.DELETE", "DEL", "UNLINK").contains(request.getName())
            ? "DB.DELETE <key>"
            : "DB.PUT <key> <value>")
        + " PERMIT <permit>";
  }

  private static RespOperation translateDraw(RespRequest request) {
    request.checkRemainingCount(0, 1);
    if (!request.hasArgument()) {
      return new RespOperation.Draw(1, (writer, permits) -> writer.writeText(permits.getFirst()));
    }
    return new RespOperation.Draw(
        Arguments.parsePermitCount(request.takeText()),
        (writer, permits) -> {
          writer.writeArrayHeader(permits.size());
          permits.forEach(writer::writeText);
        });
  }

  private static RespOperation translateWrite(
      RespRequest request, Key key, byte @Nullable [] value) {
    long expectedVersion = Write.ANY_VERSION;
    Permit permit = null;
    String token = null;
    while (request.hasArgument()) {
      String option = request.takeKeyword();
      switch (option) {
        case "IFVERSION" -> expectedVersion = takeVersion(request);
        case "PERMIT" -> permit = Permit.parse(request.takeText());
        case "TOKEN" -> token = request.takeText();
        case "ID" ->
            throw new IllegalArgumentException(
                "a write takes a permit instead of an ID: " + formatPermitUsage(request));
        default -> throw request.rejectOption(option);
      }
    }
    return new RespOperation.Commit(
        new CommitRequest(List.of(new Write(key, value, expectedVersion)), permit, token),
        (writer, commit) -> writer.writeInteger(commit.getReceipt().versions()[0]));
  }

  private static RespOperation translateTransaction(RespRequest request) {
    Permit permit = Permit.parse(request.takeText());
    var writes = new ArrayList<Write>();
    String token = null;
    do {
      String keyword = request.takeKeyword();
      switch (keyword) {
        case "PUT" -> writes.add(takeCondition(request, request.takeKey(), request.takeBytes()));
        case "DELETE" -> writes.add(takeCondition(request, request.takeKey(), null));
        case "TOKEN" -> token = request.takeText();
        default -> throw request.rejectOption(keyword);
      }
    } while (request.hasArgument());
    return new RespOperation.Commit(
        new CommitRequest(writes, permit, token), CommitCommands::writeVersions);
  }

  /** Returns the write of {@code key}, with the {@code IFVERSION} that follows, if any. */
  private static Write takeCondition(RespRequest request, Key key, byte @Nullable [] value) {
    return new Write(
        key, value, request.tryTakeKeyword("IFVERSION") ? takeVersion(request) : Write.ANY_VERSION);
  }

  private static long takeVersion(RespRequest request) {
    return Arguments.parseNumber("IFVERSION", request.takeText(), Long.MAX_VALUE);
  }

  private static void writeVersions(RespWriter writer, CommitCommand commit) {
    long[] versions = commit.getReceipt().versions();
    writer.writeArrayHeader(versions.length);
    for (long version : versions) {
      writer.writeInteger(version);
    }
  }
}
