package dev.fencecache.independentcheck;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.spring.FenceCacheTemplate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.data.jpa.JpaRepositoriesAutoConfiguration;
import org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** A Spring application of the independent check, with the requests of {@link ClientDriver}. */
@RestController
@EnableAutoConfiguration(
    exclude = {HibernateJpaAutoConfiguration.class, JpaRepositoriesAutoConfiguration.class})
record RecordedShop(FenceCacheTemplate cache) {
  public static void main(String[] arguments) {
    SpringApplication.run(RecordedShop.class, arguments);
  }

  @GetMapping("/user")
  String readKeys(@RequestParam("request") String request) {
    List<String> words = List.of(request.split(" "));
    List<String> keys = words.subList(2, words.size());
    try {
      if (keys.size() == 1) {
        ReadOptions options = ClientDriver.parseOptions(words.get(1));
        return cache.execute(session -> ClientDriver.readKeys(session, options, keys));
      }
      Map<String, JsonNode> values = cache.getAll(keys, JsonNode.class);
      return keys.stream().map(values::get).map(RecordedShop::encodeValue).collect(joining("\t"));
    } catch (RuntimeException e) {
      return ClientDriver.formatError(e);
    }
  }

  @PostMapping("/user")
  String commitWrites(@RequestBody String request) {
    List<String> words = List.of(request.split(" "));
    if (!words.get(0).equals("COMMIT")) {
      return "OK";
    }
    List<String> writes = words.subList(2, words.size());
    try {
      return cache.execute(session -> ClientDriver.commitWrites(session, words.get(1), writes));
    } catch (RuntimeException e) {
      return ClientDriver.formatError(e);
    }
  }

  private static String encodeValue(JsonNode value) {
    return value == null
        ? "-"
        : Base64.getEncoder().encodeToString(value.toString().getBytes(UTF_8));
  }
}
