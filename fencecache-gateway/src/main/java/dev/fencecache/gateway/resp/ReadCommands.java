package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Key;
import dev.fencecache.gateway.command.Arguments;
import dev.fencecache.gateway.command.KeyRead;
import dev.fencecache.gateway.command.ReadCommand;
import dev.fencecache.gateway.command.ReadParameters;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Translates the commands that read rows. */
final class ReadCommands {
  private ReadCommands() {}

  /** Returns the request's operation, or null if it is not one of these commands. */
  static @Nullable RespOperation translateRequest(RespRequest request) {
    return switch (request.getName()) {
      case "GET" -> {
        request.checkRemainingCount(1, 1);
        yield createGet(request.takeKey());
      }
      case "MGET" ->
          new RespOperation.Read(
              request.takeKeys(), ReadParameters.DEFAULT, ReadCommands::writeValues);
      case "EXISTS" ->
          new RespOperation.Read(
              request.takeKeys(), ReadParameters.EXISTS, ReadCommands::writeRowCount);
      case "DB.GET" -> translateVersionedGet(request);
      case "DB.TOKEN" -> {
        request.checkRemainingCount(0, 0);
        yield createTokenRead(ReadParameters.DEFAULT);
      }
      case "DB.SYNC" -> translateSync(request);
      default -> null;
    };
  }

  static RespOperation createGet(Key key) {
    return new RespOperation.Read(
        List.of(key),
        ReadParameters.DEFAULT,
        (writer, read) -> writer.writeBulkString(read.getRead(0).getAnswer().value()));
  }

  private static RespOperation translateSync(RespRequest request) {
    String token = null;
    while (request.hasArgument()) {
      String option = request.takeKeyword();
      if (!option.equals("TOKEN")) {
        throw request.rejectOption(option);
      }
      token = request.takeText();
    }
    return createTokenRead(ReadParameters.createSync(token));
  }

  private static RespOperation createTokenRead(ReadParameters parameters) {
    return new RespOperation.Read(
        List.of(), parameters, (writer, read) -> writer.writeText(read.exportToken()));
  }

  private static RespOperation translateVersionedGet(RespRequest request) {
    Key key = request.takeKey();
    long maxStalenessNanos = ReadParameters.DEFAULT.maxStalenessNanos();
    boolean primaryOnly = false;
    String token = null;
    while (request.hasArgument()) {
      String option = request.takeKeyword();
      switch (option) {
        case "MAXSTALE" ->
            maxStalenessNanos = Arguments.parseStalenessNanos(option, request.takeText());
        case "TOKEN" -> token = request.takeText();
        case "PRIMARY" -> primaryOnly = true;
        default -> throw request.rejectOption(option);
      }
    }
    return new RespOperation.Read(
        List.of(key),
        new ReadParameters(maxStalenessNanos, primaryOnly, token),
        ReadCommands::writeVersionedValue);
  }

  private static void writeValues(RespWriter writer, ReadCommand read) {
    writer.writeArrayHeader(read.getKeyCount());
    for (int index = 0; index < read.getKeyCount(); index++) {
      writer.writeBulkString(read.getRead(index).getAnswer().value());
    }
  }

  private static void writeRowCount(RespWriter writer, ReadCommand read) {
    writer.writeInteger(
        IntStream.range(0, read.getKeyCount())
            .filter(index -> read.getRead(index).getAnswer().value() != null)
            .count());
  }

  private static void writeVersionedValue(RespWriter writer, ReadCommand command) {
    KeyRead read = command.getRead(0);
    writer.writeArrayHeader(4);
    writer.writeBulkString(read.getAnswer().value());
    writer.writeInteger(read.getAnswer().version());
    writer.writeInteger(read.getAgeMillis());
    writer.writeText(command.exportToken());
  }
}
