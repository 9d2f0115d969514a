package example.catalog;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;

@Entity
class Category {
  @Id long id;
  String name;
}
