import dev.fencecache.client.Session;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.spring.FenceCacheTemplate;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.Callable;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.data.jpa.JpaRepositoriesAutoConfiguration;
import org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** The Spring application of test_user_sessions.py. */
@RestController
@EnableAutoConfiguration(
    exclude = {HibernateJpaAutoConfiguration.class, JpaRepositoriesAutoConfiguration.class})
record SessionShop(FenceCacheTemplate cache, JdbcTemplate jdbc) {
  record Product(int editCount) {}

  public static void main(String[] arguments) {
    SpringApplication.run(SessionShop.class, arguments);
  }

  @RequestMapping("/plain/{name}")
  String runAction(@PathVariable("name") String name) {
    return switch (name) {
      case "read", "read-with-fallback" -> readCount();
      case "read-or-placeholder" -> readOrGetPlaceholder();
      case "edit" -> commitEdit();
      case "edit-and-export" -> editAndExportToken();
      default -> "nothing";
    };
  }

  @RequestMapping("/streamed/{name}")
  StreamingResponseBody streamResult(@PathVariable("name") String name) {
    return output -> {
      output.flush();
      output.write(runAction(name).getBytes(StandardCharsets.UTF_8));
    };
  }

  @RequestMapping("/flushed/{name}")
  void runAfterHeaders(@PathVariable("name") String name, HttpServletResponse response)
      throws IOException {
    response.flushBuffer();
    response.getWriter().print(runAction(name));
  }

  @RequestMapping("/async/{name}")
  Callable<String> runAsynchronously(@PathVariable("name") String name) {
    return () -> runAction(name);
  }

  @RequestMapping("/redirected/{name}")
  void runAndRedirect(@PathVariable("name") String name, HttpServletResponse response)
      throws IOException {
    runAction(name);
    response.sendRedirect("/plain/read");
  }

  private String readCount() {
    return Integer.toString(cache.get("product:1", Product.class).orElseThrow().editCount());
  }

  private String readOrGetPlaceholder() {
    try {
      return readCount();
    } catch (FenceCacheException e) {
      return "placeholder";
    }
  }

  private String commitEdit() {
    jdbc.update("UPDATE product SET edit_count = edit_count + 1");
    return "saved";
  }

  private String editAndExportToken() {
    readCount();
    commitEdit();
    return cache.execute(Session::exportToken);
  }
}
