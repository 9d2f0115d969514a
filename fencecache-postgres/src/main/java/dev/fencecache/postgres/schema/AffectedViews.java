package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.schema.Definition.Source;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the view keys that can show a row that a commit wrote, or showed an earlier state of it.
 * The commit need not have changed them: another writer may just have inserted or moved the row.
 */
public final class AffectedViews {
  private AffectedViews() {}

  /**
   * Returns the hashes of those keys. A view whose key does not follow from the row's own key is
   * covered as a whole, by its {@link Key#computePrefixHash}.
   *
   * @param recordedKeys the keys that the commit put into the outbox
   * @param tableMarkers has the {@link #formatMarker} of each written table that only views read
   */
  public static Set<Long> hashKeys(
      TableCatalog catalog, List<String> recordedKeys, String tableMarkers) {
    var hashes = new HashSet<Long>();
    for (Definition definition : catalog.definitions()) {
      if (definition instanceof CachedView view) {
        for (Source part : view.listSources()) {
          if (tableMarkers.contains(formatMarker(part.table()))) {
            hashes.add(hashPrefix(view));
          }
          for (Definition other : catalog.definitions()) {
            if (other instanceof CachedTable table && table.table().equals(part.table())) {
              recordedKeys.stream()
                  .filter(key -> key.startsWith(table.keyPrefix()))
                  .forEach(key -> hashes.add(hashViewKey(view, part, table, key)));
            }
          }
        }
      }
    }
    return hashes;
  }

  /** Returns the text that the table's trigger adds to {@code fencecache.table_markers}. */
  static String formatMarker(TableName table) {
    return "<" + table.toSql().hashCode() + ">";
  }

  private static long hashViewKey(CachedView view, Source part, CachedTable table, String rowKey) {
    byte[] viewKey =
        (view.keyPrefix() + rowKey.substring(table.keyPrefix().length())).getBytes(UTF_8);
    return view.listing() == null
            && part.key().equals(table.key())
            && viewKey.length <= Limits.MAX_KEY_BYTES
        ? Key.wrap(viewKey).getHash()
        : hashPrefix(view);
  }

  private static long hashPrefix(CachedView view) {
    return Key.of(view.keyPrefix()).computePrefixHash();
  }
}
