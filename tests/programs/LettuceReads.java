import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.StatefulRedisConnection;
import io.lettuce.core.api.sync.RedisCommands;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.List;

/** Reads three keys through Lettuce, and prints each row or "error". Arguments: a kind of read, and a port. */
final class LettuceReads {
  private static final String[] KEYS = {"a", "b", "c"};

  public static void main(String[] arguments) throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    RedisURI address =
        RedisURI.Builder.redis("127.0.0.1", Integer.parseInt(arguments[1]))
            .withPassword(input.readLine().toCharArray())
            .build();
    try (RedisClient client = RedisClient.create(address)) {
      StatefulRedisConnection<String, String> connection = client.connect();
      try {
        printRows(connection, arguments[0]);
      } catch (RuntimeException e) {
        System.out.println("error");
      }
    }
  }

  private static void printRows(StatefulRedisConnection<String, String> connection, String kind) {
    RedisCommands<String, String> commands = connection.sync();
    switch (kind) {
      case "sync" -> commands.mget(KEYS).forEach(LettuceReads::printRow);
      case "collected" -> connection.reactive().mget(KEYS).collectList().block().forEach(LettuceReads::printRow);
      case "streamed" -> connection.reactive().mget(KEYS).doOnNext(LettuceReads::printRow).blockLast();
      default -> {
        commands.multi();
        List.of(KEYS).forEach(commands::get);
        int index = 0;
        for (Object value : commands.exec()) {
          System.out.println(KEYS[index++] + "=" + value);
        }
      }
    }
  }

  private static void printRow(KeyValue<String, String> row) {
    System.out.println(row.getKey() + "=" + row.getValue());
  }
}
