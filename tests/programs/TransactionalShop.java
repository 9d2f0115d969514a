import dev.fencecache.spring.FenceCacheTemplate;
import javax.sql.DataSource;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.data.jpa.JpaRepositoriesAutoConfiguration;
import org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.transaction.support.TransactionTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** An application of test_spring_fallback.py, whose data source joins the thread's transaction. */
@RestController
@EnableAutoConfiguration(
    exclude = {HibernateJpaAutoConfiguration.class, JpaRepositoriesAutoConfiguration.class})
record TransactionalShop(
    FenceCacheTemplate cache, JdbcTemplate jdbc, TransactionTemplate transactions) {
  record Product(int editCount) {}

  public static void main(String[] arguments) {
    SpringApplication.run(TransactionalShop.class, arguments);
  }

  @Bean
  static DataSource createDataSource(@Value("${spring.datasource.url}") String url) {
    return new TransactionAwareDataSourceProxy(new DriverManagerDataSource(url));
  }

  @GetMapping("/count")
  int readEditCount() {
    return cache.get("product:1", Product.class).orElseThrow().editCount();
  }

  @GetMapping("/aborted-edit")
  int readDuringAbortedEdit() {
    return transactions.execute(
        status -> {
          status.setRollbackOnly();
          jdbc.update("UPDATE product SET edit_count = edit_count + 1");
          return readEditCount();
        });
  }

  @GetMapping("/count-after")
  int readAfterFailedRead(@RequestParam("key") String key) {
    try {
      return cache.get(key, Product.class).orElseThrow().editCount();
    } catch (RuntimeException e) {
      return readEditCount();
    }
  }
}
