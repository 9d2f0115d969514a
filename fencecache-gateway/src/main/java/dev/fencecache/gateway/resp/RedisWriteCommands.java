package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.gateway.command.CommitRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Translates Redis's own write commands by the listener's {@link RedisWriteMode}. A write with an
 * expiry or a condition is a fill or a lock, and is committed in no mode.
 */
final class RedisWriteCommands {
  private static final Logger LOGGER = LoggerFactory.getLogger(RedisWriteCommands.class);
  private static final Set<String> NAMES =
      Set.of(
          "SET",
          "SETEX",
          "PSETEX",
          "SETNX",
          "MSET",
          "MSETNX",
          "GETSET",
          "GETDEL",
          "GETEX",
          "DEL",
          "UNLINK",
          "EXPIRE",
          "PEXPIRE",
          "EXPIREAT",
          "PEXPIREAT",
          "PERSIST");

  private final RedisWriteMode mode;
  private final Metrics metrics;
  private final ConnectionCommands connection;

  RedisWriteCommands(RedisWriteMode mode, Metrics metrics, ConnectionCommands connection) {
    this.mode = mode;
    this.metrics = metrics;
    this.connection = connection;
  }

  /** Returns the request's operation, or null if it is not one of these commands. */
  @Nullable RespOperation translateRequest(RespRequest request) {
    if (!NAMES.contains(request.getName())) {
      return null;
    }
    return switch (mode) {
      case REJECT -> rejectWrite(request);
      case IGNORE -> ignoreWrite(request);
      case COMMIT -> commitWrite(request);
    };
  }

  /** Returns {@code commit}, or a refusal if it needs a permit in this mode. */
  RespOperation checkPermit(RespRequest request, RespOperation.Commit commit) {
    if (mode == RedisWriteMode.COMMIT || commit.request().isSafeToResend()) {
      return commit;
    }
    recordRejection(request);
    return new RespOperation.Refusal(
        "ERR %s needs a permit, so that a resend cannot revert a later edit: %s"
            .formatted(request.quoteName(), CommitCommands.formatPermitUsage(request)));
  }

  private void recordRejection(RespRequest request) {
    Counter rejections =
        metrics.getCounter("rejected_commands_total", "command", request.getName());
    rejections.increment();
    // Some clients hide this error from their caller. Logging at powers of two bounds the log.
    if (Long.bitCount(rejections.getCount()) == 1) {
      LOGGER.warn(
          "Rejected command={} count={} from {}",
          request.getName(),
          rejections.getCount(),
          connection.describeClient());
    }
  }

  private RespOperation rejectWrite(RespRequest request) {
    recordRejection(request);
    return new RespOperation.Refusal(
        "ERR %s is refused%s (redis_write_mode=%s): writes here change the database, and the cache fills itself. To commit, %s"
            .formatted(
                request.quoteName(),
                mode == RedisWriteMode.REJECT ? "" : " in this form",
                mode.name().toLowerCase(Locale.ROOT),
                CommitCommands.formatPermitUsage(request)));
  }

  private RespOperation ignoreWrite(RespRequest request) {
    Key key = request.takeKey();
    metrics.getCounter("ignored_commands_total", "command", request.getName()).increment();
    return switch (request.getName()) {
      case "SET" -> hasOnlyExpiryOptions(request) ? RespOperation.OK : rejectWrite(request);
      case "SETEX", "PSETEX", "MSET" -> RespOperation.OK;
      case "GETEX" -> ReadCommands.createGet(key);
      case "DEL", "UNLINK", "PERSIST" -> RespOperation.Reply.ofInteger(0);
      case "EXPIRE", "PEXPIRE", "EXPIREAT", "PEXPIREAT" -> RespOperation.Reply.ofInteger(1);
      // Acknowledging these would give a lock, or a value for single use, to every caller.
      default -> rejectWrite(request);
    };
  }

  private static boolean hasOnlyExpiryOptions(RespRequest request) {
    request.takeBytes();
    while (request.hasArgument()) {
      switch (request.takeKeyword()) {
        case "EX", "PX", "EXAT", "PXAT" -> request.takeBytes();
        case "KEEPTTL" -> {}
        default -> {
          return false;
        }
      }
    }
    return true;
  }

  private RespOperation commitWrite(RespRequest request) {
    return switch (request.getName()) {
      case "SET" -> request.getRemainingCount() > 2 ? rejectWrite(request) : commitValues(request);
      case "MSET" -> commitValues(request);
      case "DEL", "UNLINK" -> commitDeletes(request);
      default -> rejectWrite(request);
    };
  }

  private static RespOperation commitValues(RespRequest request) {
    var writes = new LinkedHashMap<Key, Write>();
    do {
      Key key = request.takeKey();
      writes.put(key, new Write(key, request.takeBytes(), Write.ANY_VERSION));
    } while (request.hasArgument());
    return new RespOperation.Commit(
        new CommitRequest(List.copyOf(writes.values()), null, null),
        (writer, _) -> writer.writeOk());
  }

  private static RespOperation commitDeletes(RespRequest request) {
    List<Write> deletes =
        request.takeKeys().stream()
            .distinct()
            .map(key -> new Write(key, null, Write.ANY_VERSION))
            .toList();
    return new RespOperation.Commit(
        new CommitRequest(deletes, null, null, /* countsRows= */ true),
        (writer, commit) -> writer.writeInteger(commit.countDeletedRows()));
  }
}
