import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.spring.FenceCacheTemplate;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.data.jpa.JpaRepositoriesAutoConfiguration;
import org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

/** The application of test_spring_client_bean.py. */
@RestController
@EnableAutoConfiguration(
    exclude = {HibernateJpaAutoConfiguration.class, JpaRepositoriesAutoConfiguration.class})
record ClientBeanShop(FenceCacheTemplate cache, FenceCacheClient client) {
  public static void main(String[] arguments) {
    SpringApplication.run(ClientBeanShop.class, arguments);
  }

  @GetMapping("/client-version")
  long readVersionWithClient() {
    return client.get("product:1").getVersion();
  }

  @GetMapping("/template-version")
  long readVersionWithTemplate() {
    return cache.execute(session -> session.get("product:1", ReadOptions.primary())).getVersion();
  }
}
