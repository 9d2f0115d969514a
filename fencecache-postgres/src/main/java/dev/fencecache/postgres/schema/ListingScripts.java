package dev.fencecache.postgres.schema;

import static java.util.Map.entry;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Sql;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Generates the installer's statements for the listings among some definitions. */
final class ListingScripts {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");

  private final CachedView view;
  private final Listing listing;
  private final EntryTable table;

  private ListingScripts(CachedView view, Listing listing) {
    this.view = view;
    this.listing = listing;
    table = new EntryTable(view, listing);
  }

  /** These can wait for reads and delete many rows, so they precede the log's lock. */
  static String dropEntries(List<Definition> definitions) {
    return joinStatements(
        definitions,
        scripts ->
            scripts.dropObjects()
                + """
            DELETE FROM fencecache.listing_change WHERE key_prefix = %1$s;
            DELETE FROM fencecache.listing_progress WHERE key_prefix = %1$s;
            DELETE FROM fencecache.listing_summary WHERE starts_with(key, %1$s);
            """
                    .formatted(scripts.quotePrefix()));
  }

  /** Follows {@link #dropEntries} under the log's lock. */
  static String removeListings(List<Definition> definitions) {
    return joinStatements(
        definitions,
        scripts ->
            "DELETE FROM fencecache.listing WHERE key_prefix = %s;\n"
                .formatted(scripts.quotePrefix()));
  }

  /** Creates empty listings, which an origin then builds. */
  static String createListings(List<Definition> definitions) {
    return joinStatements(definitions, ListingScripts::createListing);
  }

  private static String joinStatements(
      List<Definition> definitions, Function<ListingScripts, String> generator) {
    return definitions.stream()
        .map(
            definition ->
                definition instanceof CachedView view && view.listing() != null
                    ? generator.apply(new ListingScripts(view, view.listing()))
                    : "")
        .collect(Collectors.joining());
  }

  private String dropObjects() {
    return """
        DROP FUNCTION IF EXISTS %1$s, %1$s_begin;
        DROP TABLE IF EXISTS %1$s;
        """
        .formatted(table.toSql());
  }

  /** The restore of an older dump can have left the objects of a listing with this name. */
  private String createListing() {
    return dropObjects()
        + table.createDefinition()
        + createFunction("_begin", "listing-begin-template.sql")
        + createFunction("", "listing-template.sql")
        + """
        INSERT INTO fencecache.listing VALUES (%1$s, '%2$s');
        INSERT INTO fencecache.listing_progress VALUES (0, NULL, NULL, %1$s, '1:1:');
        """
            .formatted(quotePrefix(), table.getName());
  }

  /** The settings make items print as other views do, and keep every plan an index scan. */
  private String createFunction(String nameSuffix, String templateName) {
    return """
        CREATE FUNCTION %s%s(INOUT step fencecache.listing_step)
        LANGUAGE plpgsql SET TimeZone = UTC SET IntervalStyle = iso_8601 SET bytea_output = hex
        SET extra_float_digits = 1 SET enable_sort = on SET enable_seqscan = off SET enable_bitmapscan = off
        SET enable_tidscan = on SET enable_memoize = off SET jit = off SET work_mem = '32MB'
        SET plan_cache_mode = force_generic_plan AS %s;
        """
        .formatted(table.toSql(), nameSuffix, Scripts.quoteBody(createBody(templateName)));
  }

  private String createBody(String templateName) {
    var queries = new ListingQueries(view, listing);
    Map<String, Object> values =
        Map.ofEntries(
            entry("entryTable", table.toSql()),
            entry("sortColumns", table.joinSortColumns()),
            entry("entryOrder", table.createOrder()),
            entry("pageScan", table.createPageScan()),
            entry("predecessorDigest", table.createPredecessorDigest()),
            entry("pageSize", table.getPageSize()),
            entry("pageCount", table.getPageCount()),
            entry("isPaged", listing.paging() != null),
            entry("canRecordAbsence", view.canRecordAbsence()),
            entry("referenceText", Sql.quoteLiteral("\"viewName\":\"" + view.name() + "\"")),
            entry("keyHash", ListingQueries.KEY_HASH),
            entry("maxKeyBytes", Limits.MAX_KEY_BYTES),
            entry("sourceTables", queries.joinTableNames()),
            entry("collationTest", queries.createCollationTest(table.toSql())),
            entry("firstRoots", queries.createRootScan(/* hasCursor= */ false)),
            entry("nextRoots", queries.createRootScan(/* hasCursor= */ true)),
            entry("rootLookup", queries.createRootLookup()),
            entry(
                "reachedRoots",
                fillTemplate(
                    "listing-roots-template.sql",
                    Map.of(
                        "entryTable", table.toSql(), "joinedRoots", queries.createJoinedRoots()))),
            entry("entryFields", queries.createEntryFields()),
            entry("distinctTest", queries.createDistinctTest()),
            entry("entrySource", queries.createEntrySource()));
    return fillTemplate(templateName, values);
  }

  private static String fillTemplate(String templateName, Map<String, Object> values) {
    return PLACEHOLDER
        .matcher(SchemaFiles.readFile(templateName))
        .replaceAll(match -> Matcher.quoteReplacement(String.valueOf(values.get(match.group(1)))));
  }

  private String quotePrefix() {
    return Sql.quoteLiteral(view.keyPrefix());
  }
}
