package dev.fencecache.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.cli.common.ClientOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.cli.importing.Importer.BatchLimit;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Transaction;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code import} command. */
@Command(
    name = "import",
    description =
        "Commit the rows of a CSV or JSON Lines file in one transaction. The built-in store commits a file of over 10,000 rows or 16 MiB in batches, once all of it is validated.")
public final class ImportCommand implements Callable<Integer> {
  private static final int MAX_PENDING_BATCH_COUNT = 4;

  private enum Format {
    CSV,
    JSONL
  }

  @Mixin private final ClientOptions clientOptions = new ClientOptions();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "FILE",
      description = "The input file, or - for standard input.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Path inputFile = Path.of("-");

  @Option(
      names = "--format",
      paramLabel = "csv|jsonl",
      description =
          "By default jsonl if the file name says so or the text starts with { or [, otherwise csv.")
  private @Nullable Format format;

  @Option(
      names = "--key-column",
      paramLabel = "NAME",
      description = "The column or field that holds the key. By default key, or else id.")
  private @Nullable String keyColumn;

  @Option(
      names = "--key-prefix",
      paramLabel = "TEXT",
      description = "Text to put before each key, such as product:")
  private @Nullable String keyPrefix;

  @Option(
      names = "--value-column",
      paramLabel = "NAME",
      description =
          "The column or field that holds the value. By default the value is the whole record as JSON, unless the only other column is named value.")
  private @Nullable String valueColumn;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description =
          "The CSV delimiter. By default the comma, semicolon, tab or | that the header uses.")
  private @Nullable Character delimiter;

  @Option(names = "--encoding", paramLabel = "NAME", description = "The file's character encoding.")
  private Charset encoding = UTF_8;

  @Option(
      names = "--keep-last",
      description = "Import the last row of a repeated key instead of rejecting the file.")
  private boolean keepLast;

  @Option(
      names = "--single-header",
      description =
          "The CSV file has one header, so a later cell that equals the key column's name is data.")
  private boolean singleHeader;

  @Option(
      names = "--batch-size",
      paramLabel = "ROWS",
      description =
          "Commit in transactions of at most this many rows. A failure then leaves the file partly imported.")
  private @Nullable Integer batchSize;

  @Option(
      names = "--dry-run",
      description = "Validate the file and print its rows as JSON Lines. Needs no cluster.")
  private boolean dryRun;

  @Override
  public Integer call() throws IOException {
    if (batchSize != null) {
      Limits.checkRange("--batch-size", batchSize, 1, Limits.MAX_TRANSACTION_ROW_COUNT);
    }
    boolean standardInput = inputFile.toString().equals("-");
    if (Files.isDirectory(inputFile)) {
      throw new IllegalArgumentException("path=" + inputFile + " is a directory");
    }
    // The import makes several passes. A pipe can be read only once, and a file can change.
    boolean isRegularFile = !standardInput && Files.isRegularFile(inputFile);
    Map<String, Object> attributes = isRegularFile ? readAttributes() : Map.of();
    Path copy = Files.createTempFile("fencecache-import", null);
    copy.toFile().deleteOnExit();
    try (InputStream input = standardInput ? System.in : Files.newInputStream(inputFile);
        OutputStream output = Files.newOutputStream(copy)) {
      input.transferTo(output);
    }
    if (isRegularFile && !attributes.equals(readAttributes())) {
      throw new IllegalStateException(
          "path=" + inputFile + " changed while it was read; nothing was imported");
    }
    importFile(copy);
    return ExitCodes.SUCCESS;
  }

  private Map<String, Object> readAttributes() throws IOException {
    return Files.readAttributes(inputFile, "size,lastModifiedTime");
  }

  private void importFile(Path path) throws IOException {
    try (PostgresTarget target = dryRun ? null : openTarget()) {
      RowSource source = openSource(new TextFile(path, encoding), target);
      var importer = new Importer(source, console.getErr());
      int rowCount = importer.validateRows(keepLast);
      if (dryRun) {
        importer.readLastRows(
            row ->
                console.printJsonLine(
                    new TreeMap<>(
                        Map.of("key", row.key(), "value", new String(row.value(), UTF_8)))));
        return;
      }
      if (target == null) {
        commitToStore(importer);
      } else {
        commitToPostgres(importer, target);
      }
      console.printLine("Imported %,d %s", rowCount, rowCount == 1 ? "row" : "rows");
    } catch (InputException e) {
      throw new IllegalArgumentException(
          Console.escapeControlCharacters(inputFile + ", " + e.getMessage()), e);
    }
  }

  private void commitToPostgres(Importer importer, PostgresTarget target) throws IOException {
    if (batchSize != null) {
      // The constraints of a table can make a row depend on earlier ones.
      importer.commitBatches(createBatchLimit(batchSize), target::commitBatch, 1);
      return;
    }
    try {
      target.commitRows(importer::readChunks);
    } catch (IllegalStateException e) {
      throw new IllegalStateException(
          e.getMessage()
              + (PostgresTarget.hasUnknownOutcome(e)
                  ? "; either all rows are committed or none, and the import can be run again"
                  : "; no row is committed. If the file is too large for one transaction, pass --batch-size"),
          e);
    }
  }

  private void commitToStore(Importer importer) throws IOException {
    BatchLimit limit = BatchLimit.NONE;
    if (batchSize != null) {
      limit = createBatchLimit(batchSize);
    } else if (!importer.fitsInTransaction()) {
      limit = BatchLimit.DEFAULT;
      console
          .getErr()
          .printf(
              Locale.ROOT,
              "The file exceeds one transaction of %,d rows or %,d bytes, so it is committed in batches%n",
              Limits.MAX_TRANSACTION_ROW_COUNT,
              Limits.MAX_TRANSACTION_BYTES);
    }
    try (FenceCacheClient client = clientOptions.connect(Permission.COMMIT)) {
      importer.commitBatches(
          limit, rows -> client.commitAsync(createTransaction(rows)), MAX_PENDING_BATCH_COUNT);
    }
  }

  private static BatchLimit createBatchLimit(int rowCount) {
    return new BatchLimit(rowCount, BatchLimit.DEFAULT.valueBytes());
  }

  private static Transaction createTransaction(List<Row> rows) {
    Transaction.Builder transaction = Transaction.builder();
    rows.forEach(row -> transaction.put(row.key(), row.value()));
    return transaction.build();
  }

  /** Returns null for the built-in store. */
  private @Nullable PostgresTarget openTarget() {
    Deployment deployment = clientOptions.loadDeployment();
    return deployment.config().postgres() == null
        ? null
        : new PostgresTarget(deployment, clientOptions.getTimeout());
  }

  private RowSource openSource(TextFile file, @Nullable PostgresTarget target) throws IOException {
    file.checkEncoding();
    var mapping =
        new ColumnMapping(keyColumn, Objects.requireNonNullElse(keyPrefix, ""), valueColumn);
    if ((format == null ? inferFormat(file) : format) == Format.JSONL) {
      return new JsonLinesSource(file, mapping, target);
    }
    CsvHeader header = CsvHeader.find(file, mapping, delimiter);
    if (header.lineNumber() > 1) {
      console
          .getErr()
          .printf(
              "The header is on line %d; the lines above it are skipped%n", header.lineNumber());
    }
    return new CsvSource(file, mapping, header, singleHeader, target);
  }

  private Format inferFormat(TextFile file) throws IOException {
    if (inputFile.toString().matches("(?i).*\\.(jsonl?|ndjson)")) {
      return Format.JSONL;
    }
    try (BufferedReader reader = file.openReader()) {
      String firstLine =
          reader.lines().map(String::strip).filter(line -> !line.isEmpty()).findFirst().orElse("");
      return firstLine.startsWith("{") || firstLine.startsWith("[") ? Format.JSONL : Format.CSV;
    }
  }
}
