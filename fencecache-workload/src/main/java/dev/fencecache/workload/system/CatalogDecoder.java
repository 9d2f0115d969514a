package dev.fencecache.workload.system;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.traffic.Catalog;
import dev.fencecache.workload.traffic.Departments;
import dev.fencecache.workload.traffic.Values;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Verifies every field of a view's expanded JSON, and yields a row for each part that it has or
 * could have. A part whose fields disagree with its text is corrupt. Versions are the revisions
 * that the writers stored, so nothing that the cache claims is used.
 */
record CatalogDecoder(Catalog catalog) implements AnswerDecoder {
  private static final int PAGE_FIELD_COUNT = 9;
  private static final int VARIANT_FIELD_COUNT = 5;
  private static final int IMAGE_FIELD_COUNT = 3;
  private static final int ENTRY_FIELD_COUNT = 4;
  private static final int NAME_FIELD_COUNT = 2;

  @Override
  public String formatKey(int id) {
    return catalog.formatKey(id);
  }

  @Override
  public void decodeAnswer(
      int id, @Nullable ByteBuffer value, long historyId, long version, List<Row> rows) {
    byte[] bytes = null;
    if (value != null) {
      bytes = new byte[value.remaining()];
      value.get(bytes);
    }
    decodeValue(id, bytes, rows);
  }

  void decodeValue(int id, byte @Nullable [] bytes, List<Row> rows) {
    int index = Math.min(Catalog.getIndex(id), catalog.productCount());
    JsonNode value;
    try {
      value = bytes == null ? NullNode.getInstance() : Json.parse(bytes, JsonNode.class);
    } catch (IOException e) {
      rows.add(
          createRow(
              Catalog.toId(index, Catalog.getOffset(id)), Values.CORRUPT, LogRecord.NO_VERSION));
      return;
    }
    switch (Catalog.getOffset(id)) {
      case Catalog.FIRST_SLUG, Catalog.FIRST_SLUG + 1 -> decodeSlug(id, value, rows);
      case Catalog.FIRST_LISTING, Catalog.FIRST_LISTING + 1 -> decodeListing(id, value, rows);
      case Catalog.DEPARTMENT -> decodeDepartment(id, value, rows);
      case Catalog.LABEL, Catalog.SELLER, Catalog.CATEGORY -> rows.add(decodeName(id, value));
      default -> decodePage(index, value, rows);
    }
  }

  private void decodeSlug(int id, JsonNode slug, List<Row> rows) {
    if (slug.isNull()) {
      rows.add(createAbsentRow(id));
      return;
    }
    int product = Catalog.getIndex(id);
    rows.add(
        requireConsistency(
            decodeText(id, slug, "slug_note", "slug_revision"),
            slug.size() == ENTRY_FIELD_COUNT && slug.path("id").asInt(-1) == product));
    decodePage(product, slug.path("page"), rows);
  }

  private void decodeDepartment(int id, JsonNode page, List<Row> rows) {
    var departments = new Departments(catalog.productCount());
    decodeListing(id, page.path("items"), rows);
    if (page.path("total_count").asInt(-1)
        != departments.countProducts(departments.findDepartment(Catalog.getIndex(id)))) {
      rows.add(createRow(id, Values.CORRUPT, LogRecord.NO_VERSION));
    }
  }

  private void decodeListing(int id, JsonNode listing, List<Row> rows) {
    int firstProduct =
        Catalog.getIndex(id) / Catalog.PRODUCTS_PER_GROUP * Catalog.PRODUCTS_PER_GROUP;
    var unlisted = new BitSet();
    unlisted.set(0, Math.min(Catalog.PRODUCTS_PER_GROUP, catalog.productCount() - firstProduct));
    boolean wellFormed = listing.isArray();
    int previousRank = Integer.MAX_VALUE;
    for (JsonNode entry : listing) {
      int product = entry.path("id").asInt(-1);
      if (product < firstProduct || !unlisted.get(product - firstProduct)) {
        wellFormed = false;
        continue;
      }
      unlisted.clear(product - firstProduct);
      Row placement = decodePlacement(product, entry);
      int entryId = Catalog.toId(product, Catalog.getOffset(id));
      int rank = Catalog.computeNumber(product, placement.valueHash());
      rows.add(
          requireConsistency(
              createRow(entryId, placement.valueHash(), placement.version()),
              entry.size() == ENTRY_FIELD_COUNT && rank <= previousRank));
      previousRank = rank;
      decodePage(product, entry.path("page"), rows);
    }
    unlisted.stream()
        .forEach(
            position ->
                rows.add(
                    createAbsentRow(Catalog.toId(firstProduct + position, Catalog.getOffset(id)))));
    if (!wellFormed) {
      rows.add(createRow(id, Values.CORRUPT, LogRecord.NO_VERSION));
    }
  }

  private void decodePage(int product, JsonNode page, List<Row> rows) {
    int id = Catalog.toId(product, Catalog.PAGE);
    if (page.isNull()) {
      rows.add(createAbsentRow(id));
      return;
    }
    Row description = decodeText(id, page, "description", "revision");
    Row placement = decodePlacement(product, page);
    JsonNode variants = page.path("variants");
    JsonNode images = page.path("images");
    JsonNode firstVariant = variants.path(0);
    int variantCount = 1;
    for (int position = 1; position <= Catalog.OPTIONAL_VARIANT_COUNT; position++) {
      int variantId = Catalog.toId(product, Catalog.FIRST_VARIANT + position - 1);
      JsonNode variant = variants.path(variantCount);
      if (variant.path("position").asInt(-1) == position) {
        variantCount++;
        Row row = decodeText(variantId, variant, "sku", "revision");
        rows.add(
            requireConsistency(
                row, matchesVariant(variant, row) && variant.path("label").isNull()));
      } else {
        rows.add(createAbsentRow(variantId));
      }
    }
    int imageCount = 0;
    for (int position = 0; position < Catalog.IMAGE_COUNT; position++) {
      int imageId = Catalog.toId(product, Catalog.FIRST_IMAGE + position);
      JsonNode image = images.path(imageCount);
      if (image.path("position").asInt(-1) == position) {
        imageCount++;
        rows.add(
            requireConsistency(
                decodeText(imageId, image, "url", "revision"), image.size() == IMAGE_FIELD_COUNT));
      } else {
        rows.add(createAbsentRow(imageId));
      }
    }
    // One transaction writes the description and the first variant, and a page is one snapshot.
    rows.add(
        requireConsistency(
            description,
            page.size() == PAGE_FIELD_COUNT
                && page.path("id").asInt(-1) == product
                && variants.size() == variantCount
                && images.isArray()
                && images.size() == imageCount
                && firstVariant.path("position").asInt(-1) == 0
                && firstVariant.path("sku").isNull()
                && matchesVariant(firstVariant, description)));
    rows.add(placement);
    rows.add(
        decodeName(
            Catalog.toId(catalog.findLabel(product), Catalog.LABEL), firstVariant.path("label")));
    rows.add(
        decodeName(Catalog.toId(catalog.findSeller(product), Catalog.SELLER), page.path("seller")));
    rows.add(
        decodeName(
            Catalog.toId(Catalog.findCategory(product, placement.valueHash()), Catalog.CATEGORY),
            page.path("category")));
  }

  private static boolean matchesVariant(JsonNode variant, Row write) {
    return variant.size() == VARIANT_FIELD_COUNT
        && variant.path("revision").asLong(-1) == write.version()
        && variant.path("price_cents").asInt(-1)
            == Catalog.computeNumber(Catalog.getIndex(write.id()), write.valueHash());
  }

  private static Row decodePlacement(int product, JsonNode object) {
    return decodeText(
        Catalog.toId(product, Catalog.PLACEMENT), object, "placement", "placement_revision");
  }

  private static Row decodeName(int id, JsonNode object) {
    return requireConsistency(
        decodeText(id, object, "name", "revision"), object.size() == NAME_FIELD_COUNT);
  }

  private static Row decodeText(int id, JsonNode object, String textField, String revisionField) {
    long valueHash;
    try {
      valueHash =
          Values.computeValueHash(
              id, ByteBuffer.wrap(Base64.getDecoder().decode(object.path(textField).asText())));
    } catch (IllegalArgumentException e) {
      valueHash = Values.CORRUPT;
    }
    return createRow(id, valueHash, object.path(revisionField).asLong());
  }

  private static Row requireConsistency(Row row, boolean consistent) {
    return consistent ? row : createRow(row.id(), Values.CORRUPT, row.version());
  }

  private static Row createAbsentRow(int id) {
    return createRow(id, Values.ABSENT, LogRecord.NO_VERSION);
  }

  private static Row createRow(int id, long valueHash, long revision) {
    return new Row(id, valueHash, Catalog.HISTORY_ID, revision);
  }
}
