package example.catalog;

import dev.fencecache.spring.FenceCacheTemplate;
import jakarta.validation.constraints.Size;
import java.math.BigDecimal;
import java.util.List;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** Serves the views of views.json. It never queries the database. */
@RestController
class PageController {
  record Name(String name) {}

  record Label(String label) {}

  record Offer(String sku, BigDecimal price, Label priceLabel) {}

  record Link(String url) {}

  record Page(
      long id,
      String slug,
      String title,
      Name seller,
      Name category,
      List<Offer> variants,
      List<Link> images) {}

  record SlugTarget(Page page) {}

  record ListingItem(long id, String slug, String title, Name seller) {}

  record VariantSummary(int count, BigDecimal minPrice) {}

  record Card(String slug, String title, String sellerName, VariantSummary variants) {}

  record CategoryPage(long totalCount, List<Card> items) {}

  private final FenceCacheTemplate cache;

  PageController(FenceCacheTemplate cache) {
    this.cache = cache;
  }

  @GetMapping("/products/{id}")
  ResponseEntity<Page> getPage(@PathVariable long id) {
    return ResponseEntity.of(cache.get("page:" + id, Page.class));
  }

  @GetMapping("/p/{slug}")
  ResponseEntity<Page> getPageBySlug(@PathVariable @Size(max = 200) String slug) {
    return ResponseEntity.of(cache.get("slug:" + slug, SlugTarget.class).map(SlugTarget::page));
  }

  @GetMapping("/categories/{id}/products")
  List<ListingItem> listProducts(@PathVariable long id) {
    return cache.getList("top:" + id, ListingItem.class);
  }

  @GetMapping("/categories/{id}/pages/{page}")
  ResponseEntity<CategoryPage> getCategoryPage(@PathVariable long id, @PathVariable int page) {
    return ResponseEntity.of(cache.get("listing:" + id + ":" + page, CategoryPage.class));
  }
}
