package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.schema.Selection.Filter;
import dev.fencecache.postgres.schema.Selection.SortKey;
import dev.fencecache.postgres.schema.ViewOptions.ReferenceOptions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Read-only keys whose values are made of the rows that hold the key in their own columns.
 *
 * @param list whether the value is an array of all such rows of {@code table}
 * @param selection its sort keys order the rows totally
 * @param embeds lists with the same key, each of which is a field of the value
 */
public record CachedView(
    String name,
    TableName table,
    KeyColumns key,
    boolean list,
    Selection selection,
    List<Reference> references,
    List<CachedView> embeds)
    implements Definition {

  /** The field {@code name} holds the key of another view, which is in the columns {@code key}. */
  public record Reference(String name, String viewName, KeyColumns key) {}

  static String toKeyPrefix(String viewName) {
    return viewName + ":";
  }

  @Override
  public String keyPrefix() {
    return toKeyPrefix(name);
  }

  @Override
  public List<Source> listSources() {
    return streamParts().map(CachedView::createSource).toList();
  }

  @Override
  public String describeName() {
    return "view=" + name;
  }

  /** In this value, each reference is its key between two NUL bytes, which no text can contain. */
  @Override
  public String createValueExpression(Function<KeyColumns, String> conditionFactory) {
    return ViewExpression.createValue(this, conditionFactory);
  }

  /** Returns the references of the root row and of the embedded rows. */
  public List<Reference> listAllReferences() {
    return streamParts().flatMap(part -> part.references.stream()).toList();
  }

  /** Returns this view and its embeds. */
  Stream<CachedView> streamParts() {
    return Stream.concat(Stream.of(this), embeds.stream());
  }

  /** Returns a declaration that yields this view while its tables are unchanged. */
  ViewOptions toOptions() {
    return new ViewOptions(
        name,
        table.toSql(),
        key.names(),
        list,
        selection,
        references.stream()
            .map(
                reference ->
                    new ReferenceOptions(reference.name, reference.viewName, reference.key.names()))
            .toList(),
        embeds.stream().map(CachedView::toOptions).toList());
  }

  private Source createSource() {
    var columnNames = new LinkedHashSet<>(key.names());
    columnNames.addAll(Objects.requireNonNullElse(selection.columnNames(), List.of()));
    selection.filters().stream().map(Filter::column).forEach(columnNames::add);
    selection.sortKeys().stream().map(SortKey::column).forEach(columnNames::add);
    references.forEach(reference -> columnNames.addAll(reference.key.names()));
    List<Filter> comparisons =
        selection.filters().stream().filter(filter -> filter.value() != null).toList();
    return new Source(
        table,
        key,
        List.copyOf(columnNames),
        selection.columnNames() == null,
        references.stream().map(Reference::key).toList(),
        Stream.concat(
                references.stream().map(Reference::name), embeds.stream().map(CachedView::name))
            .toList(),
        comparisons.stream().collect(Collectors.toMap(Filter::column, Filter::listAllowedTypes)),
        Stream.concat(key.names().stream(), comparisons.stream().map(Filter::column)).toList(),
        selection.sortKeys().stream().map(SortKey::column).toList());
  }
}
