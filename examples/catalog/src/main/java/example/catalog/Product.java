package example.catalog;

import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.ManyToOne;
import org.hibernate.annotations.DynamicUpdate;

@Entity
@DynamicUpdate
class Product {
  @Id long id;
  @ManyToOne Seller seller;
  @ManyToOne Category category;
  String title;
  boolean isActive;
}
