package dev.fencecache.workload.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.StreamSchedule;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadTableIT {
  private static final String OVERLAPPING_FEEDS =
      """
      {'op': 'write', 'keys_per_s': 100, 'distribution': 'uniform', 'key_count': 30, 'delete_share': 0.3,
       'changed_bytes': 16, 'batch_size': [{'min': 1, 'max': 20, 'weight': 1}]}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"product:{id}", "product:{id}:é"})
  void commitsOverlappingFeedsWithoutDeadlockAndStoresTheExpectedJson(String keyFormat)
      throws Exception {
    Workload workload =
        WorkloadParser.parseWorkload(
            TestWorkloads.parseDocument(
                TestWorkloads.createText(OVERLAPPING_FEEDS, "").replace("product:{id}", keyFormat)),
            Overrides.NONE);
    var schema = new WorkloadTable(workload, false);
    var table = new Table(workload);
    List<Request.Commit> commits = StreamSchedule.streamCommits(workload, List.of(0, 1)).toList();
    try (var group = new ServerGroup(0);
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      LocalServer server = group.startPrimary(0);
      try (Connection connection = server.openConnection()) {
        schema.createTables(connection, table);
        var writers = new ArrayList<Callable<Boolean>>();
        for (List<Request.Commit> order : List.of(commits, commits.reversed(), commits)) {
          writers.add(
              () -> {
                try (Connection writer = server.openConnection()) {
                  for (Request.Commit commit : order) {
                    schema.commitRows(writer, commit);
                  }
                  return true;
                }
              });
        }
        for (Future<Boolean> writer : executor.invokeAll(writers)) {
          assertThat(writer.get()).isTrue();
        }

        for (Request.Commit commit : commits.subList(0, 30)) {
          schema.commitRows(connection, commit);
          for (Request.RowWrite write : commit.rows()) {
            assertThat(
                    Sql.queryRows(
                        connection,
                        "SELECT row_to_json(item)::text AS json FROM item WHERE id::text = ?",
                        table.getKeyFormat().formatPrimaryKey(write.id())))
                .extracting(row -> row.getString("json"))
                .isEqualTo(
                    write.valueHash() == Values.ABSENT
                        ? List.of()
                        : List.of(
                            new String(
                                table.getValueFormat().createValue(write.id(), write.valueHash()),
                                UTF_8)));
          }
        }
        assertThat(
                Sql.queryRow(
                        connection,
                        "SELECT concat_ws(' ', current_setting('wal_segment_size'), current_setting('fsync'),"
                            + " current_setting('full_page_writes')) AS settings")
                    .getString("settings"))
            .isEqualTo("16MB on on");
      }
    }
  }
}
