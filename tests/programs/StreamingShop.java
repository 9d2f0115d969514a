import dev.fencecache.spring.FenceCacheTemplate;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.data.jpa.JpaRepositoriesAutoConfiguration;
import org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** The application of test_spring.py. */
@RestController
@EnableAutoConfiguration(
    exclude = {HibernateJpaAutoConfiguration.class, JpaRepositoriesAutoConfiguration.class})
record StreamingShop(FenceCacheTemplate cache, JdbcTemplate jdbc) {
  record Product(int editCount) {}

  public static void main(String[] arguments) {
    SpringApplication.run(StreamingShop.class, arguments);
  }

  @GetMapping("/count")
  int readEditCount() {
    // The first read verifies the token, so that the second can use the near cache.
    cache.get("product:0", Product.class);
    return cache.get("product:1", Product.class).orElseThrow().editCount();
  }

  @GetMapping("/edit")
  void commitEditAfterHeaders(HttpServletResponse response) throws IOException {
    cache.markRequestWriting();
    response.setHeader("Cache-Control", "public");
    response.flushBuffer();
    response.getWriter().print(jdbc.update("UPDATE product SET edit_count = edit_count + 1"));
    response.flushBuffer();
  }
}
