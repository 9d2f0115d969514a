package dev.fencecache.postgres.schema;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.ViewOptions.AggregateOptions;
import dev.fencecache.postgres.schema.ViewOptions.AncestorOptions;
import dev.fencecache.postgres.schema.ViewOptions.JoinOptions;
import dev.fencecache.postgres.schema.ViewOptions.ReferenceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Read-only keys whose values come from several rows.
 *
 * @param key without the page number
 * @param parentColumns the columns of the enclosing view that an embed's {@code key} equals, if it
 *     has several. They are in the order of that view's key, or of a listing's root key.
 * @param list whether the value is an array of all rows with the key
 * @param selection its sort keys order the rows totally
 * @param embeds lists that belong to one row of {@code table}, each of which is a field of its
 *     value
 * @param listing null if every row holds the key in its own columns, so that a trigger can name it
 */
public record CachedView(
    String name,
    TableName table,
    KeyColumns key,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> parentColumns,
    boolean list,
    Selection selection,
    List<Reference> references,
    List<CachedView> embeds,
    List<Aggregate> aggregates,
    @Nullable Listing listing)
    implements Definition {

  /** Schema formats 3 and 4 store no {@code aggregates}. */
  public CachedView {
    aggregates = Objects.requireNonNullElse(aggregates, List.of());
  }

  /**
   * The field {@code name} holds the key of another view, which is in the columns {@code key}.
   *
   * @param page the last part of that key if the view has pages
   */
  public record Reference(String name, String viewName, KeyColumns key, @Nullable String page) {}

  static String toKeyPrefix(String viewName) {
    return viewName + ":";
  }

  @Override
  public String keyPrefix() {
    return toKeyPrefix(name);
  }

  @Override
  public List<Source> listSources() {
    if (listing != null) {
      return new JoinGraph(this, listing).listSources();
    }
    return Stream.concat(
            streamParts().map(CachedView::createSourceBuilder),
            aggregates.stream()
                .map(aggregate -> aggregate.createSourceBuilder(aggregate.join().key())))
        .map(SourceBuilder::build)
        .toList();
  }

  @Override
  public String describeName() {
    return "view=" + name;
  }

  @Override
  public boolean acceptsKey(String primaryKey) {
    Paging paging = findPaging();
    if (paging == null) {
      return key.isCanonical(primaryKey);
    }
    int separatorIndex = primaryKey.lastIndexOf(':');
    return paging.acceptsPart(primaryKey.substring(separatorIndex + 1))
        && (separatorIndex < 0
            ? key.names().isEmpty()
            : key.hasCanonicalParts(primaryKey.substring(0, separatorIndex)));
  }

  @Override
  public String describeKeyForm(List<String> partNames) {
    var parts = new ArrayList<>(partNames);
    if (findPaging() != null) {
      parts.add("page");
    }
    return Definition.super.describeKeyForm(parts);
  }

  /** In this value, each reference is its key between two NUL bytes, which no text can contain. */
  @Override
  public String createValueExpression(Function<KeyColumns, String> conditionFactory) {
    return listing == null
        ? ViewExpression.createValue(this, conditionFactory)
        : new EntryTable(this, listing).createValue();
  }

  @Override
  public KeyLocation locateKeys() {
    return listing == null
        ? new KeyLocation(table, key, Filter.createCondition(selection.filters().stream()), "")
        : new EntryTable(this, listing).locateKeys();
  }

  @Override
  public String createDelayExpression() {
    return listing == null
        ? Definition.super.createDelayExpression()
        : "(SELECT fencecache.describe_listing_delay(l) FROM fencecache.listing l WHERE key_prefix = %s)"
            .formatted(Sql.quoteLiteral(keyPrefix()));
  }

  /**
   * Returns the SQL that computes a listing's value for a canonical key without its entries.
   *
   * @param citextSchema the SQL name of that extension's schema, if it is installed
   */
  public String createJoinedValue(String primaryKey, @Nullable String citextSchema) {
    return new ListingQueries(this, Objects.requireNonNull(listing))
        .createJoinedValue(primaryKey, citextSchema);
  }

  /** Returns whether values can hold the keys of other values. */
  public boolean hasTemplates() {
    return findPaging() != null || !listAllReferences().isEmpty();
  }

  /** Returns whether this is a listing that has absent keys. A list is never absent. */
  boolean isSingleRowListing() {
    return listing != null && !list;
  }

  /** Returns whether a step can name the key of a root that it never saw in this listing. */
  boolean canRecordAbsence() {
    return listing != null && !list && key.equals(listing.rootKey());
  }

  /** Returns the references of the root row and of the embedded rows. */
  List<Reference> listAllReferences() {
    return streamParts().flatMap(part -> part.references.stream()).toList();
  }

  @Nullable Paging findPaging() {
    return listing == null ? null : listing.paging();
  }

  List<Ancestors> listAncestors() {
    return listing == null ? List.of() : listing.ancestors();
  }

  boolean usesClock() {
    return selection.filters().stream().anyMatch(Filter::usesClock)
        || aggregates.stream().anyMatch(Aggregate::usesClock);
  }

  /** Returns this embed with the columns of {@code pairs}. */
  CachedView withPairs(ColumnPairs pairs) {
    List<String> parentNames = pairs.parentKey().names();
    return new CachedView(
        name,
        table,
        pairs.on(),
        parentNames.size() > 1 ? parentNames : null,
        list,
        selection,
        references,
        embeds,
        aggregates,
        listing);
  }

  /** Schema formats 3 to 5 store an embed's columns as declared, which can be the wrong order. */
  boolean hasUnpairedEmbed() {
    return embeds.stream()
        .anyMatch(embed -> embed.key.names().size() > 1 && embed.parentColumns == null);
  }

  /** Returns this view and its embeds. */
  Stream<CachedView> streamParts() {
    return Stream.concat(Stream.of(this), embeds.stream());
  }

  /** Returns the names of the fields that follow the columns. */
  List<String> listNestedFieldNames() {
    return Stream.of(
            references.stream().map(Reference::name),
            embeds.stream().map(CachedView::name),
            aggregates.stream().map(aggregate -> aggregate.join().name()),
            listAncestors().stream().map(Ancestors::name))
        .flatMap(Function.identity())
        .toList();
  }

  /** Returns a declaration that yields this view while its tables are unchanged. */
  ViewOptions toOptions() {
    return new ViewOptions(
        name,
        table.toSql(),
        key.names(),
        parentColumns,
        list,
        selection,
        references.stream()
            .map(
                reference ->
                    new ReferenceOptions(
                        reference.name, reference.viewName, reference.key.names(), reference.page))
            .toList(),
        embeds.stream().map(CachedView::toOptions).toList(),
        listing == null ? List.of() : listing.joins().stream().map(JoinOptions::of).toList(),
        aggregates.stream()
            .map(
                aggregate ->
                    new AggregateOptions(
                        JoinOptions.of(aggregate.join()), aggregate.filters(), aggregate.outputs()))
            .toList(),
        listAncestors().stream().map(AncestorOptions::of).toList(),
        findPaging(),
        listing == null ? null : listing.distinct());
  }

  /** Returns the use of {@code table} by a view that is no listing. */
  SourceBuilder createSourceBuilder() {
    var source = new SourceBuilder(table, key);
    key.names().forEach(source::addFixedColumn);
    source.addColumns(selection, listNestedFieldNames());
    for (Filter filter : selection.filters()) {
      source.addFilter(filter.column(), filter);
      if (filter.fixesColumn() && !filter.values().isEmpty()) {
        source.addFixedColumn(filter.column());
      }
    }
    selection.sortKeys().forEach(sortKey -> source.addSortColumn(sortKey.column()));
    references.forEach(reference -> source.addKey(reference.key));
    return source;
  }
}
