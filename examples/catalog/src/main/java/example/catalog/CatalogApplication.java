package example.catalog;

import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;

/** A shop whose sellers edit through JPA, and whose pages come from fencecache. */
@SpringBootApplication
public class CatalogApplication {
  public static void main(String[] arguments) {
    SpringApplication.run(CatalogApplication.class, arguments);
  }
}
