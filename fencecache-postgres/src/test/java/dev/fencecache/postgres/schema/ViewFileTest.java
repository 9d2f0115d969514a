package dev.fencecache.postgres.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.postgres.schema.Selection.SortKey;
import java.nio.charset.Charset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewFileTest {
  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void readsFileWithByteOrderMarkCommentsAndTrailingCommas(String encoding) {
    String json =
        """
        \uFEFF{"views": {"v": {"table": "t", "list": true, // Newest first.\r
          "order_by": ["é DESC", "desc", "b c asc"], "where": {"n": 0.10000000000000000001, "d": null},}}}
        """;

    Selection selection =
        ViewFile.parseViews(json.getBytes(Charset.forName(encoding))).getFirst().selection();

    assertThat(selection.sortKeys())
        .containsExactly(
            new SortKey("é", true), new SortKey("desc", false), new SortKey("b c", false));
    assertThat(selection.filters())
        .containsExactly(
            Filter.ofEquality("n", "0.10000000000000000001"), Filter.ofEquality("d", null));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          views is missing               | ``
          the file must be an object     | []
          line 1                         | {"views": {
          Duplicate field 'v'            | {"views": {"v": {}, "v": {}}}
          views.v.table is missing       | {"views": {"v": {}}}
          views.v.column is an unknown   | {"views": {"v": {"table": "t", "column": ["a"]}}}
          views.v.columns must be an     | {"views": {"v": {"table": "t", "columns": null}}}
          views.a:b must be named        | {"views": {"a:b": {"table": "t"}}}
          at least one column            | {"views": {"v": {"table": "t", "key": []}}}
          used with "list": true         | {"views": {"v": {"table": "t", "limit": 5}}}
          a positive integer             | {"views": {"v": {"table": "t", "list": true, "limit": 1.5}}}
          true or false                  | {"views": {"v": {"table": "t", "list": "yes"}}}
          views.v.where.a must be one    | {"views": {"v": {"table": "t", "where": {"a": [1, 2]}}}}
          views.v.embed.e.on is missing  | {"views": {"v": {"table": "t", "embed": {"e": {"table": "u"}}}}}
          """)
  void namesInvalidField(String expectedMessage, String json) {
    assertThatThrownBy(() -> ViewFile.parseViews(json.getBytes(UTF_8)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }
}
