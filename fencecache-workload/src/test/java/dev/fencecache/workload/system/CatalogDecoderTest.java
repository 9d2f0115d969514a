package dev.fencecache.workload.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Catalog;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatalogDecoderTest {
  private static final int PRODUCT = 40;
  private static final Table TABLE =
      new Table(
          WorkloadParser.parseWorkload(
              TestWorkloads.parseDocument(
                  TestWorkloads.createText(
                          "{'op': 'read', 'part': 'page', 'keys_per_s': 1, 'distribution': 'uniform'}",
                          "")
                      .replace("'key_format': 'product:{id}'", "'catalog': true")),
              Overrides.NONE));
  private static final Catalog CATALOG = new Catalog(TABLE.getRowCount());

  @Test
  void decodesAnUnchangedPageAsTheInitialStateOfEachPart() {
    assertThat(decodeValue(Catalog.PAGE, formatPage(PRODUCT)))
        .hasSize(10)
        .allMatch(CatalogDecoderTest::isInitial);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "'position':0,'sku':null,'price_cents':|'position':0,'sku':null,'price_cents':1",
        "'position':1|'position':2",
        "'label':null|'label':{}",
        "'images':[{|'images':[{'position':7},{",
        "'seller':{'name':'|'seller':{'name':'AAAA",
        "'category':|'category':null,'other':",
        "'description':'|'description':'!",
        "{'id'|{'secret':1,'id'",
        "{'id'|{id"
      })
  void detectsEachChangeToAPage(String original, String replacement) {
    assertThat(decodeValue(Catalog.PAGE, formatPage(PRODUCT).replace(original, replacement)))
        .anyMatch(row -> !isInitial(row));
  }

  @Test
  void detectsThePageOfAnotherProduct() {
    assertThat(decodeValue(Catalog.PAGE, formatPage(PRODUCT + 1)))
        .anyMatch(row -> row.valueHash() == Values.CORRUPT);
  }

  @Test
  void detectsAListingThatIsIncompleteRepeatedOrOutOfOrder() {
    List<String> entries =
        IntStream.range(32, 64)
            .filter(product -> findValueHash(product, Catalog.FIRST_LISTING) != Values.ABSENT)
            .boxed()
            .sorted(Comparator.comparingInt(product -> -computeNumber(product, Catalog.PLACEMENT)))
            .map(
                product ->
                    "{'id':%d,'placement':'%s','placement_revision':0,'page':%s}"
                        .formatted(
                            product, formatText(product, Catalog.PLACEMENT), formatPage(product)))
            .toList();

    assertThat(decodeValue(Catalog.FIRST_LISTING, entries.toString()))
        .hasSize(32 + 10 * entries.size())
        .allMatch(CatalogDecoderTest::isInitial);
    for (List<String> wrongEntries :
        List.of(
            entries.subList(1, entries.size()),
            entries.reversed(),
            Stream.concat(entries.stream(), Stream.of(entries.getLast())).toList())) {
      assertThat(decodeValue(Catalog.FIRST_LISTING, wrongEntries.toString()))
          .anyMatch(row -> !isInitial(row));
    }
  }

  private static List<Row> decodeValue(int offset, String text) {
    var rows = new ArrayList<Row>();
    new CatalogDecoder(CATALOG)
        .decodeValue(Catalog.toId(PRODUCT, offset), text.replace('\'', '"').getBytes(UTF_8), rows);
    return rows;
  }

  private static boolean isInitial(Row row) {
    return row.valueHash() == TABLE.computeInitialValueHash(row.id());
  }

  private static String formatPage(int product) {
    return """
        {'id':%d,'description':'%s','revision':0,'placement':'%s','placement_revision':0,
         'seller':%s,'category':%s,
         'variants':[{'position':0,'sku':null,'price_cents':%d,'revision':0,'label':%s},
                     {'position':1,'sku':'%s','price_cents':%d,'revision':0,'label':null}],
         'images':[{'position':0,'url':'%s','revision':0}]}
        """
        .formatted(
            product,
            formatText(product, Catalog.PAGE),
            formatText(product, Catalog.PLACEMENT),
            formatName(CATALOG.findSeller(product), Catalog.SELLER),
            formatName(
                Catalog.findCategory(product, findValueHash(product, Catalog.PLACEMENT)),
                Catalog.CATEGORY),
            computeNumber(product, Catalog.PAGE),
            formatName(CATALOG.findLabel(product), Catalog.LABEL),
            formatText(product, Catalog.FIRST_VARIANT),
            computeNumber(product, Catalog.FIRST_VARIANT),
            formatText(product, Catalog.FIRST_IMAGE));
  }

  private static String formatName(int index, int offset) {
    return "{'name':'" + formatText(index, offset) + "','revision':0}";
  }

  private static String formatText(int index, int offset) {
    return Catalog.formatText(Catalog.toId(index, offset), findValueHash(index, offset));
  }

  private static int computeNumber(int product, int offset) {
    return Catalog.computeNumber(product, findValueHash(product, offset));
  }

  private static long findValueHash(int index, int offset) {
    return TABLE.computeInitialValueHash(Catalog.toId(index, offset));
  }
}
