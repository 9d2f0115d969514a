package dev.fencecache.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.FenceCacheCommand;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ImportCommandTest {
  private static final String CLEAN_CSV =
      "id,name,price\n007,Café,\"1,50\"\n8,\"say \"\"hi\"\"\",2.10\n";
  private static final Map<String, String> EXPECTED_ROWS =
      Map.of(
          "007",
          "{\"id\":\"007\",\"name\":\"Café\",\"price\":\"1,50\"}",
          "8",
          "{\"id\":\"8\",\"name\":\"say \\\"hi\\\"\",\"price\":\"2.10\"}");

  record PrintedRow(String key, String value) {}

  @TempDir Path directory;

  static Stream<String> listCsvVariants() {
    return Stream.of(
        CLEAN_CSV,
        "\uFEFF" + CLEAN_CSV.replace("\n", "\r\n"),
        CLEAN_CSV.replace("\n", "\r"),
        CLEAN_CSV.strip(),
        CLEAN_CSV.replace("\n8", "\n\uFEFFid,name,price\n8"),
        CLEAN_CSV.replace("\n8", "\n\uFEFF\"id\",\"name\",\"price\"\n8"),
        CLEAN_CSV.replace("\n8", "\nID,Name,Price,\n8"),
        "Catalog export,,\n\n" + CLEAN_CSV + ",,\n\n",
        CLEAN_CSV.replace("\n", ",,\n"),
        CLEAN_CSV.replace("\n8", "\nid,name,price\n8"),
        "sep=;\nid;name;price\n007;Café;1,50\n8;\"say \"\"hi\"\"\";2.10\n",
        "id\tname\tprice\n007\tCafé\t1,50\n8\tsay \"hi\"\t2.10\n",
        "id, name , price\n007, Café, \"1,50\"\n8, \"say \"\"hi\"\"\", 2.10\n");
  }

  @ParameterizedTest
  @MethodSource("listCsvVariants")
  void readsTheSameRowsFromEachCsvVariant(String text) throws IOException {
    assertThat(parseRows(importText(text, UTF_8))).isEqualTo(EXPECTED_ROWS);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"id\":1,\"price\":1.10,\"tags\":[1e2,{\"a\":null}]}\n{\"key\":\"b\",\"value\":\"text\"}\n",
        "\uFEFF\r\n{\"id\": 1, \"price\": 1.10,\r\n \"tags\": [1e2, {\"a\": null}]}\r\n\r\n{\"value\":\"text\",\"key\":\"b\"}",
        "[{\"id\":1,\"price\":1.10,\"tags\":[1e2,{\"a\":null}]},\n{\"key\":\"b\",\"value\":\"text\"}]"
      })
  void readsJsonWithoutChangingNumbers(String text) throws IOException {
    assertThat(parseRows(importText(text, UTF_8)))
        .isEqualTo(
            Map.of("1", "{\"id\":1,\"price\":1.10,\"tags\":[1e2,{\"a\":null}]}", "b", "text"));
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        Arguments.of("", "line 1: the file has no header"),
        Arguments.of("key,value\n\"a \",1\n", "line 2: key=\"a \" starts or ends with a space"),
        Arguments.of(
            "{\"id\":1,\"value\":5,\"unit\":\"kg\"}\n{\"id\":2,\"value\":7}\n",
            "line 2: only some records"),
        Arguments.of(
            "id,name,price\na,Pan,2\nid,price,name\nb,3,Pot\n",
            "line 3: this line may be the header"),
        Arguments.of("id,name\n1,Pan\nname,id\nPot,2\n", "line 3: this line may be the header"),
        Arguments.of(
            "id,name\na,Pot\n1,Pan\nid,cost\n2,3\n", "line 4: this line may be the header"),
        Arguments.of("id,name\n1,Pan\nid,cost\n2,3\n", "line 3: this line may be the header"),
        Arguments.of("id,name\na,Pan\nid, name\nb, Pot\n", "line 3: this line may be the header"),
        Arguments.of("id,name\na,Pan\n\uFEFFsku,cost\nb,3\n", "line 3: another export"),
        Arguments.of(
            "id,title\nlamp,Lamp\nid,price\ndesk,3\n", "line 3: this line may be the header"),
        Arguments.of(
            "id,title\nlamp,Lamp\nprice,ID\n3,desk\n", "line 3: this line may be the header"),
        Arguments.of("id,title\nlamp,Lamp\nid,2026\n", "line 3: this line may be the header"),
        Arguments.of("id,title\nid,price\ndesk,3\n", "line 2: this line may be the header"),
        Arguments.of(
            "id,name\nde,German\nfr,French\nid,script\nel,Greek\n",
            "line 4: this line may be the header"),
        Arguments.of("id,name\n1,Pan\n2026,id\n", "line 3: this line may be the header"),
        Arguments.of("id\n1\nid\na\n", "line 3: this line may be the header"),
        Arguments.of("id\na\nid\nb\n", "line 3: this line may be the header"),
        Arguments.of("id,\nID,\n1,\n", "line 2: this line may be the header"),
        Arguments.of("May,\nid,name\n1,Pan\nJune,\nid,name\n2,Pot\n", "line 5: the line above"),
        Arguments.of("key,value\n4.01e+012,1\n", "line 2: key=4.01e+012 is a number"),
        Arguments.of("{\"id\":1}\n{\"id\":2,\"key\":\"C major\"}\n", "line 2: only some records"),
        Arguments.of("sku,name\n1,key\n2,lock\n", "line 1: no column is named \"key\" or \"id\""),
        Arguments.of("id,name,price\n1,Pan,2\nTotal,,2\n", "line 3: key=Total with empty cells"),
        Arguments.of("id,a,a\n1,2,3\n", "line 1: the header has the column \"a\" twice"),
        Arguments.of(
            "key,value\na,\"two\nlines\"\n\nb,1,50\n", "line 5: cell 3 has no column name"),
        Arguments.of("Title\nkey,value\na,1\nb\n", "line 4: the row has 1 cells"),
        Arguments.of("key,value\na,1\nb,\"open\nc,3\n", "line 3: a quoted cell is not closed"),
        Arguments.of("key,value\n,1\n", "line 2: the key is empty"),
        Arguments.of("key,value\na,1\nb,2\na,3\n", "line 4: key=a also occurs on line 2"),
        Arguments.of(
            "key,value\n4.00638E+12,1\n",
            "line 2: key=4.00638E+12 is a number that a spreadsheet has rounded"),
        Arguments.of("key,value\n" + "k".repeat(1025) + ",1\n", "line 2: key_bytes=1025"),
        Arguments.of(
            "key,value\n__fencecache:members,1\n",
            "line 2: the key prefix __fencecache: is reserved"),
        Arguments.of("{\"id\":1}\n{\"id\":2\n{\"id\":3}\n", "line 2: invalid JSON"),
        Arguments.of("{\"id\":\"a\\ud83c\"}\n", "line 1: the key has an unpaired surrogate"),
        Arguments.of(
            "{\"id\":1,\"name\":\"\\ud83c\"}\n", "line 1: the value has an unpaired surrogate"),
        Arguments.of("{\"id\":1}\n42\n", "line 2: expected a JSON object"),
        Arguments.of(
            "{\"id\":1.5}\n", "line 1: the key field \"id\" must be a string or an integer"),
        Arguments.of("{\"key\":\"a\",\"value\":null}\n", "line 1: the value is null"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidFiles")
  void namesTheLineOfAnError(String text, String expectedMessage) throws IOException {
    CommandResult result = importText(text, UTF_8);

    result.assertError(2, expectedMessage);
    assertThat(result.output()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"id\":1,\"price\":NaN}", "{\"id\":1", "{\"id\":1} // comment"})
  void namesNoParserOptionInSyntaxError(String text) throws IOException {
    CommandResult result = importText(text, UTF_8);

    result.assertError(2, "line 1: invalid JSON");
    assertThat(result.errorOutput()).doesNotContain("Feature");
  }

  @ParameterizedTest
  @ValueSource(strings = {"windows-1252", "UTF-16"})
  void readsAnotherEncodingOnlyIfItIsNamed(String encoding) throws IOException {
    importText(CLEAN_CSV, Charset.forName(encoding))
        .assertError(2, "is not UTF-8 text", "--encoding");

    assertThat(parseRows(importText(CLEAN_CSV, Charset.forName(encoding), "--encoding", encoding)))
        .isEqualTo(EXPECTED_ROWS);
  }

  @Test
  void keepsSpacesAndSupplementaryCharactersInCells() throws IOException {
    assertThat(parseRows(importText("id,name\n1,  Pan 🍳 \n", UTF_8)))
        .isEqualTo(Map.of("1", "{\"id\":\"1\",\"name\":\"  Pan 🍳 \"}"));
  }

  @Test
  void keepsSpacesBelowAQuotedNameWithADelimiter() throws IOException {
    assertThat(parseRows(importText("id,\"a, b\"\n1,  7\nid,\"a, b\"\n", UTF_8)))
        .isEqualTo(Map.of("1", "{\"id\":\"1\",\"a, b\":\"  7\"}"));
  }

  @Test
  void skipsRepeatedHeaderOfOneColumnAfterByteOrderMark() throws IOException {
    assertThat(parseRows(importText("id\na\n\uFEFFid\n1\n", UTF_8))).containsOnlyKeys("1", "a");
  }

  @Test
  void selectsTheNamedColumns() throws IOException {
    CommandResult result =
        importText(
            "Name,SKU,Page\nkettle,42,\" a\nb \"\n",
            UTF_8,
            "--key-column=sku",
            "--value-column=page",
            "--key-prefix=product:");

    assertThat(parseRows(result)).isEqualTo(Map.of("product:42", " a\nb "));
  }

  @ParameterizedTest
  @ValueSource(strings = {"value,label\nDE,Germany\n", "{\"value\":\"DE\",\"label\":\"Germany\"}"})
  void storesWholeRecordIfKeyColumnIsNamedValue(String text) throws IOException {
    assertThat(parseRows(importText(text, UTF_8, "--key-column=value")))
        .isEqualTo(Map.of("DE", "{\"value\":\"DE\",\"label\":\"Germany\"}"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,value\nde,German\nid,Indonesian\n7,id\n",
        "id,value\nalice,US\nbob7,DE\nputri,ID\n",
        "key,title,stock\nlamp,Lamp,2\nspare,Key,7\npot,Pot,1\n",
        "id\nde\nid\nfr\n"
      })
  void keepsCellThatEqualsTheKeyColumnNameOnlyWithSingleHeader(String text) throws IOException {
    importText(text, UTF_8).assertError(2, "--single-header");

    assertThat(parseRows(importText(text, UTF_8, "--single-header"))).hasSize(3);
  }

  @Test
  void printsOnlyTheLastRowOfARepeatedKey() throws IOException {
    assertThat(parseRows(importText("key,value\na,1\na,2\n", UTF_8, "--keep-last")))
        .isEqualTo(Map.of("a", "2"));
  }

  @Test
  void readsOneVersionOfAFileThatChangesBetweenPasses() throws IOException {
    Path file = Files.writeString(directory.resolve("rows"), "Title\nkey,value\na,1\n");
    Path newFile = Files.writeString(directory.resolve("new"), "key,value\nb,2\nc,3\n");
    var output = new StringWriter();
    // The note about the title line is printed after the pass that finds the header.
    var errorOutput =
        new StringWriter() {
          @Override
          public void flush() {
            var _ = newFile.toFile().renameTo(file.toFile());
          }
        };

    int exitCode =
        FenceCacheCommand.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute("import", "--dry-run", file.toString());

    assertThat(newFile).doesNotExist();
    assertThat(parseRows(new CommandResult(exitCode, output.toString(), errorOutput.toString())))
        .isEqualTo(Map.of("a", "1"));
  }

  private CommandResult importText(String text, Charset encoding, String... options)
      throws IOException {
    Path file = Files.writeString(directory.resolve("rows"), text, encoding);
    return CommandResult.runCommand(
        Stream.concat(Stream.of("import", "--dry-run", file.toString()), Arrays.stream(options))
            .toArray());
  }

  private static Map<String, String> parseRows(CommandResult result) {
    return result
        .assertSuccess()
        .lines()
        .map(line -> Json.parseKnownKeys(line.getBytes(UTF_8), PrintedRow.class))
        .collect(Collectors.toMap(PrintedRow::key, PrintedRow::value));
  }
}
