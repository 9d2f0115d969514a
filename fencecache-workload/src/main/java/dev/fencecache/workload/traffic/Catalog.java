package dev.fencecache.workload.traffic;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.workload.format.CatalogPart;
import dev.fencecache.workload.traffic.Request.RowWrite;
import java.util.Base64;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;

/**
 * The contents of a product catalog, in the checker's terms. Each part of a view's value that a
 * transaction can change alone has an id, and is checked like a row: it is absent, or has text that
 * a value hash determines. A column that two views show has two ids, because the promises hold per
 * key. Thread-safe.
 *
 * <p>Each group of 32 products shares two categories, between which its products move. Each product
 * has one of two slugs.
 */
public record Catalog(int productCount) {
  /** The offsets of the ids that share an index. The first variant belongs to {@link #PAGE}. */
  public static final int PAGE = 0;

  public static final int FIRST_VARIANT = 1;
  public static final int FIRST_IMAGE = 4;

  /** The product's category and rank, as its page shows them. */
  public static final int PLACEMENT = 6;

  public static final int FIRST_SLUG = 7;

  /** The product's entry in the listing of each of its two possible categories. */
  public static final int FIRST_LISTING = 9;

  public static final int LABEL = 11;
  public static final int SELLER = 12;
  public static final int CATEGORY = 13;

  /** The product's entry on its page of one of the {@link Departments}. */
  public static final int DEPARTMENT = 14;

  public static final int OPTIONAL_VARIANT_COUNT = FIRST_IMAGE - FIRST_VARIANT;
  public static final int IMAGE_COUNT = PLACEMENT - FIRST_IMAGE;
  public static final int PRODUCTS_PER_GROUP = 32;

  /** Revisions come from one sequence, which no crash resets. */
  public static final long HISTORY_ID = 0;

  private static final int IDS_PER_INDEX = 15;
  private static final int PRODUCTS_PER_LABEL = 60_000;
  private static final int PRODUCTS_PER_SELLER = 100;
  private static final double SECOND_SLUG_SHARE = 0.1;
  private static final int NAME_BYTES = 15;

  public static int toId(int index, int offset) {
    return index * IDS_PER_INDEX + offset;
  }

  /** Returns the primary key of the product, label, seller or category. */
  public static int getIndex(int id) {
    return id / IDS_PER_INDEX;
  }

  public static int getOffset(int id) {
    return id % IDS_PER_INDEX;
  }

  /** Returns the id of a page that never exists. */
  int getMissingId() {
    return toId(productCount, PAGE);
  }

  int getIdCount() {
    return toId(productCount + 1, 0);
  }

  public int getLabelCount() {
    return Math.max(1, productCount / PRODUCTS_PER_LABEL);
  }

  public int getSellerCount() {
    return Math.ceilDiv(productCount, PRODUCTS_PER_SELLER);
  }

  public int getCategoryCount() {
    return 2 * Math.ceilDiv(productCount, PRODUCTS_PER_GROUP);
  }

  public int findLabel(int product) {
    return product % getLabelCount();
  }

  public int findSeller(int product) {
    return product % getSellerCount();
  }

  public static int findCategory(int product, long placementValueHash) {
    return findFirstCategory(product) + computeNumber(product, placementValueHash) % 2;
  }

  /** Returns the price or rank that a write with {@code valueHash} gives the product. */
  public static int computeNumber(int product, long valueHash) {
    return Math.floorMod(Hashing.komihash5_0().hashLongLongToLong(product, valueHash), 1_000_000);
  }

  public static String formatSlug(int id) {
    return "product-" + getIndex(id) + "-" + (getOffset(id) - FIRST_SLUG);
  }

  public static String formatText(int id, long valueHash) {
    return Base64.getEncoder().encodeToString(Values.createValue(id, valueHash));
  }

  /** Returns the key of the view that shows {@code id}. */
  public String formatKey(int id) {
    int index = getIndex(id);
    return switch (getOffset(id)) {
      case FIRST_SLUG, FIRST_SLUG + 1 -> "slug:" + formatSlug(id);
      case FIRST_LISTING, FIRST_LISTING + 1 ->
          "listing:" + (findFirstCategory(index) + getOffset(id) - FIRST_LISTING);
      case DEPARTMENT -> {
        var departments = new Departments(productCount);
        yield "department:" + departments.findDepartment(index) + ":" + departments.findPage(index);
      }
      case LABEL -> "label:" + index;
      case SELLER -> "seller:" + index;
      case CATEGORY -> "category:" + index;
      default -> "page:" + index;
    };
  }

  /** Returns whether {@code id} exists at the start, when it would have {@code valueHash}. */
  boolean existsInitially(int id, long valueHash) {
    int index = getIndex(id);
    return switch (getOffset(id)) {
      case PAGE -> index < productCount;
      case FIRST_LISTING, FIRST_LISTING + 1 -> id == findListingId(index, valueHash);
      case FIRST_VARIANT, FIRST_IMAGE, PLACEMENT, FIRST_SLUG, DEPARTMENT, LABEL, SELLER, CATEGORY ->
          true;
      default -> false;
    };
  }

  /** Returns the id of the listing entry that the product has after a placement. */
  public static int findListingId(int product, long placementValueHash) {
    return toId(product, FIRST_LISTING + findCategory(product, placementValueHash) % 2);
  }

  /** Returns the id of one such {@code part} of the product. */
  int drawId(CatalogPart part, int product, RandomGenerator random) {
    return switch (part) {
      case PAGE -> toId(product, PAGE);
      case VARIANT -> toId(product, FIRST_VARIANT + random.nextInt(OPTIONAL_VARIANT_COUNT));
      case IMAGE -> toId(product, FIRST_IMAGE + random.nextInt(IMAGE_COUNT));
      case SLUG -> toId(product, FIRST_SLUG + (random.nextDouble() < SECOND_SLUG_SHARE ? 1 : 0));
      case LISTING -> toId(product, FIRST_LISTING + product % 2);
      case DEPARTMENT -> toId(new Departments(productCount).findShownProduct(product), DEPARTMENT);
      case LABEL -> toId(findLabel(product), LABEL);
      case SELLER -> toId(findSeller(product), SELLER);
      case CATEGORY -> toId(findFirstCategory(product) + product % 2, CATEGORY);
    };
  }

  /** Returns everything that {@code write} changes. The first element determines the statement. */
  static List<RowWrite> expandWrite(RowWrite write) {
    int index = getIndex(write.id());
    int offset = getOffset(write.id());
    return switch (offset) {
      case FIRST_SLUG, FIRST_SLUG + 1 ->
          List.of(
              write, new RowWrite(toId(index, 2 * FIRST_SLUG + 1 - offset), Values.ABSENT, false));
      case FIRST_LISTING, FIRST_LISTING + 1, DEPARTMENT -> {
        int listingId = findListingId(index, write.valueHash());
        yield List.of(
            new RowWrite(toId(index, PLACEMENT), write.valueHash(), false),
            new RowWrite(
                listingId, write.valueHash(), write.readAfterWrite() && offset != DEPARTMENT),
            new RowWrite(
                toId(index, DEPARTMENT),
                write.valueHash(),
                write.readAfterWrite() && offset == DEPARTMENT),
            new RowWrite(
                toId(index, 2 * FIRST_LISTING + 1 - getOffset(listingId)), Values.ABSENT, false));
      }
      default -> List.of(write);
    };
  }

  static int computeSize(int id, IntUnaryOperator descriptionSizes) {
    return getOffset(id) == PAGE ? descriptionSizes.applyAsInt(getIndex(id)) : NAME_BYTES;
  }

  private static int findFirstCategory(int product) {
    return 2 * (product / PRODUCTS_PER_GROUP);
  }
}
