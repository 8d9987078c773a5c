package winnow.testkit.chaos.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.client.WinnowClient;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;

/** All the clients of a run, and its last look at the database. */
public final class Workload {
  private static final int COMMITS_A_CLERK = 4;
  private static final int TWO_STEP_PERCENT = 8;

  /** After a stall, clerks make up for this much of it. */
  private static final Duration BACKLOG = Duration.ofSeconds(10);

  private static final Duration BETWEEN_ARCHIVES = Duration.ofSeconds(40);
  private static final Duration BETWEEN_LARGEST = Duration.ofSeconds(40);
  private static final Duration BETWEEN_EXPORTS = Duration.ofSeconds(30);
  private static final Duration BETWEEN_AUDITS = Duration.ofSeconds(90);

  /**
   * Rare enough that most orphans are still reclaimed at their window's end, where the races are.
   */
  private static final int BEATS_BETWEEN_CONTROLS = 5;

  private final Wire wire;
  private final Recorder recorder;
  private final Client.Shared shared;
  private final SplittableRandom random;
  private final Warden warden;
  private final Mix mix;
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private @Nullable Bursts bursts;
  private volatile boolean stopped;

  /** The checker must know every commit, so the database has to be new, with no other client. */
  public Workload(Wire wire, Wire json, Recorder recorder, long seed, Mix mix) {
    var status = wire.call(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance());
    if (!(status instanceof StatusReply first)) {
      throw new Client.NoAnswer(status);
    }
    this.wire = wire;
    this.recorder = recorder;
    this.mix = mix;
    shared = new Client.Shared(wire, json, Duration.ofMillis(first.getGraceMs()));
    random = new SplittableRandom(seed);
    warden = new Warden(new Client("warden", shared, wire, random.split()));
    if (first.getObjectsReclaimed() > 0) {
      throw usedDatabase();
    }
  }

  public void start(WinnowClient javaClient, Optional<Exporter> exporter) {
    int rate = mix.rate();
    Client founder = client("founder", wire);
    StoredObject root = founder.read(List.of(0L)).getFirst();
    if (root.getRefsCount() > 0) {
      throw usedDatabase();
    }
    int clerks = Math.ceilDiv(rate, COMMITS_A_CLERK);
    Office office = Office.open(founder, root, clerks + 6);
    var java = new JavaClient(javaClient, recorder);
    List<Caller> callers = List.of(java, wire, shared.json(), wire, java, wire, wire, wire);
    for (int i = 0; i < clerks; i++) {
      Client client = client("clerk-" + i, callers.get(i % callers.size()));
      client.prepareSome(TWO_STEP_PERCENT);
      var clerk = new Clerk(client, office, office.folder(i));
      launch(() -> pace(client, clerk, 1_000_000_000L * clerks / rate));
    }
    repeat(
        "archivist",
        BETWEEN_ARCHIVES,
        client -> new Archivist(client, office.folder(clerks), 10 * rate)::step);
    repeat(
        "rescuer",
        Duration.ofSeconds(1),
        client -> new Rescuer(client, office.folder(clerks + 1))::step);
    Duration beat = shared.beat();
    repeat("vigil", beat, client -> new Vigil(client)::step);
    repeat("operator", beat.multipliedBy(BEATS_BETWEEN_CONTROLS), _ -> this::control);
    repeat("previewer", beat, client -> client::preview);
    exporter.ifPresent(it -> repeat("exporter", BETWEEN_EXPORTS, _ -> it::step));
    if (mix.burst() > 0) {
      bursts = new Bursts(client("bursts", wire), office.folder(clerks + 2), mix.burst());
    }
    if (mix.live() > 0) {
      repeat(
          "librarian",
          Duration.ofMillis(200),
          client -> new Archivist(client, office.folder(clerks + 3), mix.live())::browse);
    }
    if (mix.largest()) {
      var porters =
          List.of(
              client("porter-grpc", wire),
              client("porter-json", shared.json()),
              client("porter-java", java));
      repeat("porters", BETWEEN_LARGEST, _ -> new Porter(porters, office.folder(clerks + 4))::step);
    }
    if (mix.burst() > 0) {
      repeat(
          "borrower",
          beat.dividedBy(3),
          client -> new Borrower(client, office.folder(clerks + 5), mix.burst())::step);
    }
    runBeside(ended -> new Subscriber(javaClient, recorder).follow(root.getVersion(), ended));
    launch(() -> every(Duration.ofMillis(250), wire::status));
    launch(() -> every(BETWEEN_AUDITS, wire::audit));
  }

  /** Starts work that must return once the load has ended, which it is given a way to see. */
  public void runBeside(Consumer<BooleanSupplier> work) {
    launch(() -> work.accept(() -> stopped));
  }

  public boolean hasBursts() {
    return bursts != null;
  }

  /**
   * Drops a very large subtree, and returns as its window ends. {@code first} runs just before the
   * drop, which waits until the subtree is built and no pause or hold would delay it.
   */
  public void burst(Runnable first) {
    Bursts ready = Objects.requireNonNull(bursts);
    ready.awaitBuilt();
    synchronized (warden) {
      first.run();
      ready.drop();
    }
    noteBurst();
  }

  /** Likewise, but does not wait for a long window. A pause or a hold may then delay the burst. */
  public void burstInPassing() {
    if (shared.window().equals(shared.beat())) {
      burst(() -> {});
      return;
    }
    Objects.requireNonNull(bursts).dropAndGoOn();
    CompletableFuture.delayedExecutor(shared.window().toMillis(), TimeUnit.MILLISECONDS)
        .execute(this::noteBurst);
  }

  public void stop() {
    recorder.note(Entry.Kind.LOAD_ENDED, "", "");
    stopped = true;
    clients.forEach(Parallel::join);
    if (bursts != null) {
      bursts.awaitBuilt();
    }
  }

  public void lookLast() {
    new LastLook(shared, recorder, warden).take();
  }

  private void noteBurst() {
    recorder.note(Entry.Kind.BURST, Integer.toString(mix.burst()), "");
  }

  private void launch(Runnable client) {
    clients.add(Parallel.start(client));
  }

  private Client client(String name, Caller caller) {
    return new Client(name, shared, caller, random.split());
  }

  private void control() {
    synchronized (warden) {
      warden.step();
    }
  }

  /** Starts a client that takes a step, and then only runs its errands for a rest. */
  private void repeat(String name, Duration rest, Function<Client, Runnable> role) {
    Client client = client(name, wire);
    Runnable step = role.apply(client);
    launch(
        () -> {
          while (!stopped) {
            client.work(step);
            for (long since = System.nanoTime();
                !stopped && Time.since(since).compareTo(rest) < 0; ) {
              client.work(() -> Time.sleep(Duration.ofMillis(50)));
            }
          }
        });
  }

  public static IllegalArgumentException usedDatabase() {
    return new IllegalArgumentException(
        "this database has been used. Give chaos a new one, with no other client.");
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
