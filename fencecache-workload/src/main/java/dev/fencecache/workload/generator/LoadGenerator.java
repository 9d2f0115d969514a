package dev.fencecache.workload.generator;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.log.RunTime;
import dev.fencecache.workload.log.SharedRing;
import dev.fencecache.workload.traffic.Handover;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.StreamSchedule;
import dev.fencecache.workload.traffic.Table;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Sends one client's schedule in an open loop: no request waits for an earlier one. */
public final class LoadGenerator {
  /** Counters for live progress. Reports use the checked logs instead. */
  public static final String READS_METRIC = "generator_reads_total";

  public static final String ON_TIME_READS_METRIC = "generator_on_time_reads_total";
  public static final String WRITES_METRIC = "generator_writes_total";
  public static final String ERRORS_METRIC = "generator_errors_total";

  /** The bytes of the values that reads returned. */
  public static final String VALUE_BYTES_METRIC = "generator_value_bytes_total";

  /** An estimate of the sending thread's CPU time inside the client, from a sample of calls. */
  public static final String CALL_CPU_METRIC = "generator_call_cpu_nanos_total";

  // Reading a thread's CPU time is a system call.
  private static final int CALLS_PER_CPU_SAMPLE = 256;
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  // A wake-up costs several times as much CPU as a request, so the requests that fall due within
  // this interval are sent together. The wait counts toward their latency.
  private static final long MIN_WAKE_INTERVAL_MICROS = 500;
  private static final long MAX_WAKE_INTERVAL_MICROS = 20_000;

  private final Workload workload;
  private final Table table;
  private final List<TrafficStream> streams;
  private final int clientIndex;
  private final SystemClient client;
  private final TransactionWriter sqlWriter;
  private final RunTime clock;
  private final SharedRing ring;
  private final RequestRecorder recorder;
  private final CatchUpSender catchUpSender;
  private final Counter callCpuCounter;
  private final PriorityQueue<StreamSchedule> schedules =
      new PriorityQueue<>(Comparator.comparingLong(StreamSchedule::getNextMicros));
  private final Queue<StreamSchedule> adoptedSchedules = new ConcurrentLinkedQueue<>();
  private final List<Handover> ownHandovers = new CopyOnWriteArrayList<>();
  private volatile long latestSentMicros = Long.MIN_VALUE;
  private long scheduleStartMicros;

  public LoadGenerator(
      Workload workload,
      int clientIndex,
      SystemClient client,
      TransactionWriter sqlWriter,
      RunTime clock,
      SharedRing ring,
      Metrics metrics) {
    this.workload = workload;
    this.table = new Table(workload);
    this.streams = workload.listStreams();
    this.clientIndex = clientIndex;
    this.client = client;
    this.sqlWriter = sqlWriter;
    this.clock = clock;
    this.ring = ring;
    this.callCpuCounter = metrics.getCounter(CALL_CPU_METRIC);
    this.recorder = new RequestRecorder(workload, clock, ring, metrics);
    this.catchUpSender =
        new CatchUpSender(
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().daemon().name("generator").factory()),
            request -> sendSampledRequest(request, clock.readMicros()));
  }

  /**
   * Prepares the schedule and returns the time from which it is sent.
   *
   * @param startMicros empty for the present
   */
  public long prepareSchedule(OptionalLong startMicros) {
    var streamSchedules = new ArrayList<StreamSchedule>();
    long firstMicros = startMicros.orElseGet(clock::readMicros);
    for (int index = 0; index < streams.size(); index++) {
      if (streams.get(index).endMicros() > firstMicros) {
        var schedule = new StreamSchedule(workload, table, streams.get(index), index, clientIndex);
        schedule.skipUntil(firstMicros);
        streamSchedules.add(schedule);
      }
    }
    // Skipping through a long phase takes time, which is part of the restart.
    firstMicros = startMicros.orElseGet(clock::readMicros);
    for (StreamSchedule schedule : streamSchedules) {
      schedule.skipUntil(firstMicros);
      enqueueSchedule(schedule);
    }
    scheduleStartMicros = firstMicros;
    return firstMicros;
  }

  /**
   * Stops sending this client's requests during {@code handover} if it is lost, or else adopts its
   * share of the lost clients' requests. Any thread may call it.
   */
  public void addHandover(Handover handover) {
    if (handover.lostIndexes().contains(clientIndex)) {
      ownHandovers.add(handover);
      if (handover.containsTime(latestSentMicros)) {
        throw new IllegalStateException(
            "client_index=" + clientIndex + " has already sent requests of " + handover);
      }
    }
    for (int index = 0; index < streams.size(); index++) {
      adoptedSchedules.addAll(
          StreamSchedule.listAdoptedSchedules(workload, table, index, clientIndex, handover));
    }
  }

  /** Returns when the run has ended and every request has a result or has timed out. */
  public void sendRequests() {
    while (true) {
      while (!adoptedSchedules.isEmpty()) {
        StreamSchedule adopted = adoptedSchedules.remove();
        adopted.skipUntil(scheduleStartMicros);
        enqueueSchedule(adopted);
      }
      long wakeMicros = clock.readMicros();
      while (!schedules.isEmpty() && schedules.element().getNextMicros() <= wakeMicros) {
        sendNextRequest(schedules.remove());
      }
      catchUpSender.sendRemainingRequests();
      boolean pending = catchUpSender.isBusy();
      pending |= recorder.expireRequests(wakeMicros);
      if (!pending && wakeMicros >= workload.getEndMicros()) {
        return;
      }
      long nextMicros = schedules.isEmpty() ? Long.MAX_VALUE : schedules.element().getNextMicros();
      clock.sleepUntil(
          Math.clamp(
              nextMicros,
              wakeMicros + MIN_WAKE_INTERVAL_MICROS,
              wakeMicros + MAX_WAKE_INTERVAL_MICROS));
    }
  }

  private void sendNextRequest(StreamSchedule schedule) {
    if (schedule.skipUntil(findResumeMicros(schedule.getNextMicros())) == 0) {
      Request request = schedule.takeRequest();
      latestSentMicros = request.scheduledMicros();
      long nowMicros = clock.readMicros();
      if (!catchUpSender.offerRequest(request, nowMicros)) {
        sendSampledRequest(request, nowMicros);
      }
    }
    enqueueSchedule(schedule);
  }

  private void sendSampledRequest(Request request, long startMicros) {
    if (request.scheduledMicros() % CALLS_PER_CPU_SAMPLE != 0) {
      sendRequest(request, startMicros);
      return;
    }
    long previousCpuNanos = THREADS.getCurrentThreadCpuTime();
    long startCpuNanos = THREADS.getCurrentThreadCpuTime();
    sendRequest(request, startMicros);
    long callNanos = THREADS.getCurrentThreadCpuTime() - startCpuNanos;
    long readingNanos = startCpuNanos - previousCpuNanos;
    callCpuCounter.add(CALLS_PER_CPU_SAMPLE * Math.max(0, callNanos - readingNanos));
  }

  /** A client does not send the requests of its pause or of its handover afterwards. */
  private long findResumeMicros(long scheduledMicros) {
    for (Handover handover : ownHandovers) {
      if (handover.containsTime(scheduledMicros)) {
        return handover.endMicros();
      }
    }
    return ring.getResumeMicros();
  }

  private void enqueueSchedule(StreamSchedule schedule) {
    if (schedule.hasRequest()) {
      schedules.add(schedule);
    }
  }

  private void sendRequest(Request request, long startMicros) {
    RequestRecorder.PendingRequest pending = recorder.startRequest(request, startMicros);
    if (startMicros - request.scheduledMicros() >= workload.timeoutMicros()) {
      pending.onResult(Outcome.TIMEOUT, List.of());
      return;
    }
    switch (request) {
      case Request.Read read -> client.readKeys(read, pending);
      case Request.Commit commit ->
          sendCommit(
              commit,
              (outcome, rows) -> {
                long endMicros = pending.finishRequest(outcome, rows);
                if (outcome == Outcome.OK) {
                  scheduleReadsAfterWrite(commit, endMicros);
                }
              });
    }
    recorder.watchRequest(pending);
  }

  private void sendCommit(Request.Commit commit, ResultHandler handler) {
    if (!commit.plainSql()) {
      client.commitTransaction(commit, handler);
      return;
    }
    sqlWriter.commitTransaction(
        commit,
        (outcome, rows) -> {
          if (outcome == Outcome.OK && commit.isInSession()) {
            client.observeSqlCommits(
                commit.sessionIndex(), (observation, _) -> handler.onResult(observation, rows));
          } else {
            handler.onResult(outcome, rows);
          }
        });
  }

  private void scheduleReadsAfterWrite(Request.Commit commit, long acknowledgedMicros) {
    long delayMicros =
        Objects.requireNonNull(streams.get(commit.streamIndex()).writes())
            .readAfterWriteDelayMicros();
    long scheduledMicros = acknowledgedMicros + delayMicros;
    for (Request.RowWrite row : commit.rows()) {
      if (row.readAfterWrite() && scheduledMicros < workload.getEndMicros()) {
        var read =
            new Request.Read(
                commit.streamIndex(), commit.sessionIndex(), scheduledMicros, new int[] {row.id()});
        // The checker orders a read after a write only if its start time is strictly later.
        Runnable sender =
            () -> sendRequest(read, Math.max(scheduledMicros + 1, clock.readMicros()));
        if (delayMicros == 0) {
          sender.run();
        } else {
          CompletableFuture.delayedExecutor(delayMicros, TimeUnit.MICROSECONDS, Runnable::run)
              .execute(sender);
        }
      }
    }
  }
}
