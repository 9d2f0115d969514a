package example.catalog;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

@Entity
class PriceLabel {
  @Id long id;
  String label;
}
