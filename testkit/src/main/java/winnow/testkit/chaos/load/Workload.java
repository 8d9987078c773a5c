package winnow.testkit.chaos.load;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.OperatorGrpc;
import winnow.v1.ReadRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/** All the clients of a run, and its last look at the database. */
public final class Workload {
  private static final int COMMITS_A_CLERK = 4;

  /** After a stall, clerks make up for this much of it. */
  private static final Duration BACKLOG = Duration.ofSeconds(10);

  private static final Duration BETWEEN_ARCHIVES = Duration.ofSeconds(40);
  private static final Duration BETWEEN_AUDITS = Duration.ofSeconds(90);

  private final Wire wire;
  private final Recorder recorder;
  private final Client.Shared shared;
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private volatile boolean stopped;

  private Workload(Wire wire, Recorder recorder, Duration window) {
    this.wire = wire;
    this.recorder = recorder;
    this.shared = new Client.Shared(wire, window);
  }

  /** The checker must know every commit, so the database has to be new, with no other client. */
  public static Workload start(Wire wire, Recorder recorder, long seed, int rate) {
    var status = wire.call(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
    if (!(status instanceof StatusReply first)) {
      throw new Client.NoAnswer(status);
    }
    var workload = new Workload(wire, recorder, Duration.ofMillis(first.getGraceMs()));
    var random = new SplittableRandom(seed);
    var archivist = new Client("archivist", workload.shared, random.split());
    StoredObject root = archivist.read(List.of(0L)).getFirst();
    if (root.getRefsCount() > 0 || first.getObjectsReclaimed() > 0) {
      throw new IllegalArgumentException(
          "this database has been used. Give chaos a new one, with no other client.");
    }
    int clerks = Math.ceilDiv(rate, COMMITS_A_CLERK);
    Office office = Office.open(archivist, root, clerks + 1);
    for (int i = 0; i < clerks; i++) {
      var client = new Client("clerk-" + i, workload.shared, random.split());
      var clerk = new Clerk(client, office, office.folder(i));
      workload.launch(() -> workload.pace(client, clerk, 1_000_000_000L * clerks / rate));
    }
    workload.launchArchivist(archivist, new Archivist(archivist, office.folder(clerks), 10 * rate));
    workload.launch(() -> workload.every(Duration.ofMillis(250), wire::status));
    workload.launch(() -> workload.every(BETWEEN_AUDITS, workload::audit));
    return workload;
  }

  public void stop() {
    recorder.note(Entry.Kind.LOAD_ENDED, "", "");
    stopped = true;
    clients.forEach(Parallel::join);
  }

  /** Gives the collector its time, and then reads every id that was handed out. */
  public void lookLast() {
    Time.sleep(shared.window());
    long start = System.nanoTime();
    do {
      for (int i = 0; i < 6; i++) {
        wire.status();
        Time.sleep(Duration.ofMillis(500));
      }
    } while (!nothingIsLeft() && Time.since(start).compareTo(Time.PROMISE) < 0);
    recorder.note(Entry.Kind.LAST_LOOK, "", "");
    wire.call(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
    var ids = new LongArrayList(new long[] {0});
    shared
        .allocated()
        .forEach(
            block ->
                LongStream.range(0, block.getCount()).forEach(i -> ids.add(block.getFirst() + i)));
    List<List<Long>> batches = Lists.partition(ids, 2000);
    Parallel.each(
        batches.size(),
        16,
        i ->
            wire.call(
                WinnowGrpc.getReadMethod(),
                ReadRequest.newBuilder().addAllIds(batches.get(i)).build()));
  }

  private boolean nothingIsLeft() {
    return audit().filter(audit -> audit.getObjects() == audit.getReachable()).isPresent();
  }

  private Optional<AuditReply> audit() {
    var reply =
        wire.attempt(
            OperatorGrpc.getAuditMethod(),
            AuditRequest.getDefaultInstance(),
            Duration.ofMinutes(1));
    return reply instanceof AuditReply audit ? Optional.of(audit) : Optional.empty();
  }

  private void launch(Runnable client) {
    clients.add(Parallel.start(client));
  }

  private void launchArchivist(Client client, Archivist archivist) {
    launch(
        () -> {
          while (!stopped) {
            client.work(archivist::step);
            for (long built = System.nanoTime();
                !stopped && Time.since(built).compareTo(BETWEEN_ARCHIVES) < 0; ) {
              client.work(() -> Time.sleep(Duration.ofMillis(50)));
            }
          }
        });
  }

  /** Only acknowledged commits count toward the rate. */
  private void pace(Client client, Clerk clerk, long nanosACommit) {
    long due = System.nanoTime() + client.random.nextLong(nanosACommit);
    while (!stopped) {
      Time.sleepUntil(due);
      due =
          Math.max(
              due + client.work(clerk::step) * nanosACommit, System.nanoTime() - BACKLOG.toNanos());
    }
  }

  private void every(Duration interval, Runnable work) {
    for (long last = System.nanoTime(); !stopped; Time.sleep(Duration.ofMillis(50))) {
      if (Time.since(last).compareTo(interval) >= 0) {
        last = System.nanoTime();
        work.run();
      }
    }
  }
}
