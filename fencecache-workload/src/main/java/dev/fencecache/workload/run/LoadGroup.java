package dev.fencecache.workload.run;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.check.CheckSettings;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.database.FinalStateReader;
import dev.fencecache.workload.database.OutboxAudit;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.LogFileWriter;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.plan.DatabaseKind;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.postgres.ReceiptResolver;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client processes of one machine, with the audit and the final reads that their check needs.
 */
final class LoadGroup implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration FINISH_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_PRIMARY_AUDIT_COUNT = 2;

  private final RunPlan plan;
  private final Workload workload;
  private final Deployment deployment;
  private final Membership membership;
  private final List<Integer> clientIndexes;
  private final RunLogs logs;
  private final NettyRuntime runtime;
  private final DatabaseClient database;
  private final LogFileWriter auditLog;
  private final List<GeneratorProcess> generators = new ArrayList<>();
  private final List<ManagedProcess> gateways = new ArrayList<>();
  private @Nullable OutboxAudit audit;
  private @Nullable ReceiptResolver receiptResolver;

  LoadGroup(RunPlan plan, Deployment deployment, List<Integer> clientIndexes, RunLogs logs)
      throws IOException {
    this.plan = plan;
    this.deployment = deployment;
    this.workload = plan.options().parseWorkload();
    this.membership = deployment.config().toMembership();
    this.clientIndexes = clientIndexes;
    this.logs = logs;
    Files.createDirectories(logs.directory());
    this.auditLog = new LogFileWriter(logs.getAuditLog());
    this.runtime = new NettyRuntime("audit", deployment.createTransportSettings(Permission.ADMIN));
    this.database = new DatabaseClient(runtime, membership);
  }

  /** Starts the clients and their hosts' gateways, and returns them once all are connected. */
  List<ManagedProcess> startGenerators(ClusterDirectory directory) throws IOException {
    receiptResolver =
        plan.options()
            .database()
            .createReceiptResolver(workload, deployment, plan.options().usesOrigins())
            .orElse(null);
    if (plan.options().usesGateways()) {
      for (int hostIndex :
          clientIndexes.stream().map(workload.topology()::findHost).distinct().toList()) {
        gateways.add(new GatewayProcess(plan, deployment, directory, hostIndex));
      }
    }
    for (int clientIndex : clientIndexes) {
      List<String> heapOptions =
          GeneratorHeap.listJvmOptions(workload, clientIndex, plan.memory().clientBytes());
      generators.add(new GeneratorProcess(directory, clientIndex, heapOptions, logs));
    }
    generators.forEach(generator -> generator.waitUntilReady(START_TIMEOUT));
    return Stream.concat(generators.stream(), gateways.stream()).toList();
  }

  void startLoad(RunClock clock) {
    if (plan.options().usesOrigins()) {
      startAudit(clock);
    }
    generators.forEach(generator -> generator.startLoad(clock));
  }

  private void startAudit(RunClock clock) {
    boolean usesFollowers =
        plan.options().database() == DatabaseKind.BUILTIN
            && workload.topology().clientCount() > MAX_PRIMARY_AUDIT_COUNT * clientIndexes.size();
    audit =
        new OutboxAudit(
            runtime,
            membership,
            usesFollowers ? membership.getMembers(Role.PRIMARY_GROUP) : List.of(),
            new Table(workload),
            clock,
            auditLog,
            database.probePrimary(START_TIMEOUT).join());
  }

  /** Waits for the last requests of the run. */
  void waitForGenerators(List<String> problems) {
    Polling.waitUntil(
        FINISH_TIMEOUT.plus(workload.getTimeout()),
        () -> generators.stream().allMatch(GeneratorProcess::isFinished));
    generators.stream()
        .filter(generator -> !generator.isFinished())
        .forEach(generator -> problems.add(generator.getId() + " did not finish its schedule"));
  }

  List<FaultLog.ClientOutage> listOutages() {
    return generators.stream().flatMap(generator -> generator.listOutages().stream()).toList();
  }

  /** Stops the clients, reads the written rows back, and completes the audit and the receipts. */
  CheckSettings finishLogs(
      RunClock clock, FaultLog faultLog, List<String> problems, List<String> warnings)
      throws IOException {
    closeGenerators();
    boolean auditComplete = false;
    try (var finalStateLog = new LogFileWriter(logs.getFinalStateLog())) {
      if (audit == null) {
        return new CheckSettings(clientIndexes, faultLog, false, false, 0);
      }
      LogPosition endPosition = database.probePrimary(FINISH_TIMEOUT).join();
      // The cache takes no part in a catalog's commits, so it cannot lose them.
      int unreadCount =
          workload.keyspace().catalog()
              ? 0
              : new FinalStateReader(workload, database, clock, finalStateLog)
                  .readWrittenRows(clientIndexes, endPosition);
      if (unreadCount > 0) {
        warnings.add(unreadCount + " written rows could not be read back in time after the run");
      }
      // Writes that timed out can commit during the read-back, so the audit must cover it too.
      LogPosition auditEndPosition = database.probePrimary(FINISH_TIMEOUT).join();
      auditComplete = audit.finishAt(auditEndPosition, FINISH_TIMEOUT);
      if (audit.getLastWritePosition() > endPosition.position()
          && plan.options().database().hasExactPositions()) {
        warnings.add("writes that had timed out were still committing after the run");
      }
      if (!auditComplete) {
        warnings.add(
            "the audit of the outbox has a gap, so some commit times come from clients alone");
      }
    } catch (CompletionException e) {
      problems.add("the database did not answer after the run: " + e.getCause());
    }
    if (receiptResolver != null) {
      receiptResolver.resolveReceipts(
          clientIndexes.stream().map(logs::getClientLog).toList(), problems);
    }
    return new CheckSettings(
        clientIndexes, faultLog, plan.options().database().hasExactPositions(), auditComplete, 0);
  }

  @Override
  public void close() throws IOException {
    closeGenerators();
    gateways.forEach(ManagedProcess::close);
    runtime.close();
    auditLog.close();
  }

  private void closeGenerators() {
    generators.stream()
        .map(generator -> CompletableFuture.runAsync(generator::close, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }
}
