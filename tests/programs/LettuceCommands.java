import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.lettuce.core.codec.StringCodec;
import io.lettuce.core.output.NestedMultiOutput;
import io.lettuce.core.protocol.CommandArgs;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.List;

/** Sends commands through Lettuce for ProgramClient in resends/clients.py. Its argument is a port. */
final class LettuceCommands {

  public static void main(String[] arguments) throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    RedisURI address =
        RedisURI.Builder.redis("127.0.0.1", Integer.parseInt(arguments[0]))
            .withPassword(input.readLine().toCharArray())
            .build();
    try (RedisClient client = RedisClient.create(address)) {
      RedisAsyncCommands<String, String> commands = client.connect().async();
      input.lines().forEach(line -> sendCommand(commands, line.split(" ")));
    }
  }


  private static void sendCommand(RedisAsyncCommands<String, String> commands, String[] words) {
    commands
        .dispatch(
            () -> words[1].getBytes(UTF_8),
            new NestedMultiOutput<>(StringCodec.UTF8),
            new CommandArgs<>(StringCodec.UTF8)
                .addValues(Arrays.copyOfRange(words, 2, words.length)))
        .whenComplete(
            (reply, error) -> System.out.println(words[0] + formatOutcome(reply, error)));
  }

  private static String formatOutcome(List<Object> reply, Throwable error) {
    return error == null
        ? " ok " + reply.stream().map(String::valueOf).collect(joining(" "))
        : " error " + error.getMessage();
  }
}
