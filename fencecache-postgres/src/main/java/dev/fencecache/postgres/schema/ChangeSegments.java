package dev.fencecache.postgres.schema;

import java.util.List;

/**
 * Generates the parts of a {@link TriggerFunction} that put a large transaction's changes into
 * segments. See {@code fencecache.renew_change_segment}.
 *
 * @param listingPrefixes the distinct prefixes of the listings that read the trigger's table
 */
record ChangeSegments(List<String> listingPrefixes) {
  /** Returns a further item for the select list of the size check, or an empty text. */
  String createRenewalCall() {
    return listingPrefixes.isEmpty()
        ? ""
        : ", fencecache.renew_change_segment(%s, %s)"
            .formatted(quoteSettingName(), Scripts.quoteArray(listingPrefixes));
  }

  /** Returns a statement that sets {@code segment_id} if the array {@code keys} has a change. */
  String createLookup(String keys) {
    return listingPrefixes.isEmpty()
        ? ""
        : """
            IF pg_catalog.textne(pg_catalog.current_setting(%1$s, true), '') THEN
              IF pg_catalog.int4gt(pg_catalog.num_nonnulls(VARIADIC %3$s), 0) THEN
                segment_id := fencecache.find_change_segment(pg_catalog.current_setting(%1$s), %2$s);
              END IF;
            END IF;
          """
            .formatted(quoteSettingName(), Scripts.quoteArray(listingPrefixes), keys);
  }

  /** Tables with the same listings share their segments. A collision only costs their benefit. */
  private String quoteSettingName() {
    return "'fencecache.segment_" + Integer.toHexString(listingPrefixes.hashCode()) + "'";
  }
}
