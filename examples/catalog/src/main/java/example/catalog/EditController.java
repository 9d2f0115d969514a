package example.catalog;

import jakarta.persistence.EntityManager;
import jakarta.validation.Valid;
import jakarta.validation.constraints.Digits;
import jakarta.validation.constraints.NotBlank;
import jakarta.validation.constraints.NotNull;
import jakarta.validation.constraints.PositiveOrZero;
import java.math.BigDecimal;
import java.util.Optional;
import org.springframework.http.HttpStatus;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.DeleteMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.ResponseStatus;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

/** The sellers' edits. They are plain JPA, with no call to the cache. */
@RestController
@Transactional
@ResponseStatus(HttpStatus.NO_CONTENT)
class EditController {
  record ProductEdit(@NotBlank String title, @NotNull Long categoryId) {}

  record VariantEdit(
      @NotNull @PositiveOrZero @Digits(integer = 8, fraction = 2) BigDecimal price) {}

  record NewImage(@NotBlank String url) {}

  record LabelEdit(@NotBlank String label) {}

  private final EntityManager entities;

  EditController(EntityManager entities) {
    this.entities = entities;
  }

  @PutMapping("/products/{id}")
  void editProduct(@PathVariable long id, @RequestBody @Valid ProductEdit edit) {
    Product product = findEntity(Product.class, id);
    product.title = edit.title();
    product.category = findEntity(Category.class, edit.categoryId());
  }

  @DeleteMapping("/products/{id}")
  void deactivateProduct(@PathVariable long id) {
    findEntity(Product.class, id).isActive = false;
  }

  @PostMapping("/products/{id}/images")
  void addImage(@PathVariable long id, @RequestBody @Valid NewImage newImage) {
    var image = new Image();
    image.product = findEntity(Product.class, id);
    image.url = newImage.url();
    entities.persist(image);
  }

  @PutMapping("/variants/{sku}")
  void editVariant(@PathVariable String sku, @RequestBody @Valid VariantEdit edit) {
    findEntity(Variant.class, sku).price = edit.price();
  }

  @PutMapping("/labels/{id}")
  void editLabel(@PathVariable long id, @RequestBody @Valid LabelEdit edit) {
    findEntity(PriceLabel.class, id).label = edit.label();
  }

  private <T> T findEntity(Class<T> type, Object id) {
    return Optional.ofNullable(entities.find(type, id))
        .orElseThrow(() -> new ResponseStatusException(HttpStatus.NOT_FOUND));
  }
}
