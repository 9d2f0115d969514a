package dev.fencecache.spring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import jakarta.persistence.AttributeConverter;
import jakarta.persistence.Converter;
import jakarta.persistence.Entity;
import jakarta.persistence.Id;
import jakarta.persistence.spi.PersistenceUnitInfo;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.AutoConfigurationPackages;
import org.springframework.context.support.GenericApplicationContext;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.persistenceunit.MutablePersistenceUnitInfo;

class AutoAppliedConvertersTest {
  private final GenericApplicationContext context = new GenericApplicationContext();

  @Converter(autoApply = true)
  static final class CentsConverter implements AttributeConverter<BigDecimal, Long> {
    @Override
    public Long convertToDatabaseColumn(BigDecimal price) {
      return price.movePointRight(2).longValueExact();
    }

    @Override
    public BigDecimal convertToEntityAttribute(Long cents) {
      return BigDecimal.valueOf(cents, 2);
    }
  }

  @Converter
  static final class ExplicitConverter implements AttributeConverter<Integer, Integer> {
    @Override
    public Integer convertToDatabaseColumn(Integer value) {
      return -value;
    }

    @Override
    public Integer convertToEntityAttribute(Integer value) {
      return -value;
    }
  }

  @Entity
  static final class PriceEntity {
    BigDecimal price;
  }

  @Entity
  static final class PriceListEntity {
    List<BigDecimal> prices;
  }

  @Entity
  static final class StockEntity {
    @Id BigDecimal id;
    int stock;
  }

  record PriceRecord(BigDecimal price) {}

  @ParameterizedTest
  @ValueSource(classes = {PriceEntity.class, PriceListEntity.class})
  void refusesFieldOfConverterInApplicationPackage(Class<?> type) {
    AutoConfigurationPackages.register(context, getClass().getPackageName());

    assertRefused(type, CentsConverter.class);
  }

  @Test
  void refusesFieldOfConverterInPersistenceUnit() {
    registerPersistenceUnit().addManagedClassName(CentsConverter.class.getName());

    assertRefused(PriceEntity.class, CentsConverter.class);
  }

  @Test
  void refusesPrimitiveFieldOfConverterInMappingFile() {
    registerPersistenceUnit().addMappingFileName("converter-orm.xml");

    assertRefused(StockEntity.class, ExplicitConverter.class);
  }

  @ParameterizedTest
  @ValueSource(classes = {StockEntity.class, PriceRecord.class})
  void decodesTypeThatNoConverterChanges(Class<?> type) throws IOException {
    AutoConfigurationPackages.register(context, getClass().getPackageName());

    assertThat(decodeRow(type)).isInstanceOf(type).hasNoNullFieldsOrProperties();
  }

  private MutablePersistenceUnitInfo registerPersistenceUnit() {
    var unit = new MutablePersistenceUnitInfo();
    EntityManagerFactoryInfo factory =
        new LocalContainerEntityManagerFactoryBean() {
          @Override
          public PersistenceUnitInfo getPersistenceUnitInfo() {
            return unit;
          }
        };
    context.getBeanFactory().registerSingleton("entityManagerFactory", factory);
    return unit;
  }

  private void assertRefused(Class<?> type, Class<?> converter) {
    assertThatIOException()
        .isThrownBy(() -> decodeRow(type))
        .withMessageContaining("converter=" + converter.getName());
  }

  private Object decodeRow(Class<?> type) throws IOException {
    context.refresh();
    var decoder = new RowDecoder(List.of(), context);
    byte[] row = "{\"id\":1,\"price\":1999,\"prices\":[1999],\"stock\":3}".getBytes(UTF_8);
    return decoder.decodeValue(row, decoder.getTypeFactory().constructType(type)).orElseThrow();
  }
}
