package example.catalog;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import java.math.BigDecimal;

@Entity
class Variant {
  @Id String sku;
  @ManyToOne Product product;
  @ManyToOne PriceLabel label;
  BigDecimal price;
}
