package example.catalog;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

@Entity
class Seller {
  @Id long id;
  String name;
}
