package winnow.testkit.bench;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.backup.DirectClient;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Library;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Archive;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.GitHistory;
import winnow.testkit.graph.GitObjects;
import winnow.testkit.graph.Imported;
import winnow.testkit.graph.Region;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Shape;
import winnow.testkit.graph.Site;
import winnow.testkit.measure.Footprint;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.Phase;
import winnow.testkit.measure.Report;
import winnow.v1.StatusReply;

/** One run: the cluster, the model, and the steps that scenarios share. */
final class Bench {
  /** More than the editors' own orphans leave in all copies of the index at any moment. */
  private static final int USUAL_DEAD_ROWS = 100_000;

  private static final String DEAD_ROWS = "index_dead_rows";

  /** More than one commit orphans, unless the scenario says so. */
  private static final int USUAL_SWEEP_LIMIT = 5_000;

  /** The 10-minute promise does not bound a bootstrap. */
  private static final Duration BOOTSTRAP_PATIENCE = Duration.ofHours(3);

  private static final int COPIES = 3;
  private static final Duration LAST_WINDOW = Duration.ofSeconds(1);

  private final TestCluster cluster;
  private final Settings settings;
  private final Report report;
  private Session session;
  private @Nullable Site site;
  private final RandomGenerator random;
  private long sweepLimit;

  Bench(TestCluster cluster, WinnowClient client, Settings settings, Report report) {
    this.cluster = cluster;
    this.settings = settings;
    this.report = report;
    session = Session.of(client, new Bodies(settings.seed(), settings.bodies()));
    random = new SplittableRandom(settings.seed());
  }

  TestCluster cluster() {
    return cluster;
  }

  Settings settings() {
    return settings;
  }

  Report report() {
    return report;
  }

  Session session() {
    return session;
  }

  /** Made on first use, since an import needs a database that has had no commit. */
  Site site() {
    if (site == null) {
      site = new Site(session);
    }
    return site;
  }

  RandomGenerator random() {
    return random;
  }

  /**
   * Does the work under a sweep limit that is just above its largest detach. Production's limit is
   * far below the database's size, and so must a benchmark's be, or it skips what that costs.
   */
  void withSweepLimit(Runnable work) {
    String before = cluster.client().status().getSweepLimitText();
    mayOrphan(0);
    try {
      work.run();
    } finally {
      cluster.client().operator().setSweepLimit(before);
    }
  }

  /** Does the work with a window of at most {@code longest}. Its editors must end with it. */
  void withWindowUpTo(Duration longest, Runnable work) {
    Duration usual = session.window();
    setWindow(Comparators.min(usual, longest));
    try {
      work.run();
    } finally {
      setWindow(usual);
    }
  }

  private void setWindow(Duration window) {
    cluster.client().operator().setGrace(window);
    session = new Session(session.client(), session.bodies(), window);
  }

  /** Raises the sweep limit, if need be, for a commit that orphans about so many objects. */
  void mayOrphan(long objects) {
    long needed = objects + objects / 8 + USUAL_SWEEP_LIMIT;
    if (needed > sweepLimit) {
      sweepLimit = needed;
      cluster.client().operator().setSweepLimit(needed);
    }
  }

  Library loadLibrary() {
    long start = System.nanoTime();
    Library library = Library.load(session, site(), settings.objects());
    mayOrphan(library.proofObjects());
    loaded("library", library.census().live(), start);
    return library;
  }

  /** The large subtree that the run's options describe. */
  Archive loadSubtree() {
    return loadArchive(settings.graph().subtree(), settings.size());
  }

  Archive loadArchive(Shape shape, long size) {
    return loadArchive(shape, size, settings.graph().live(), 0);
  }

  Archive loadArchive(Shape shape, long size, double live, long hub) {
    long start = System.nanoTime();
    Settings.Graph graph = settings.graph();
    var plan =
        new Region.Plan(
            shape, size, graph.layout(), live, new Bodies(settings.seed(), graph.bodies()));
    describe(size);
    mayOrphan(size);
    Archive archive =
        site == null && graph.imports()
            ? importArchive(plan)
            : Archive.load(session, site(), plan, hub);
    loaded(
        shape.name().toLowerCase(Locale.ROOT) + " and neighbours", archive.region().size(), start);
    if (archive.checkedOneIn() > 1) {
      report.figure("checked_one_in", archive.checkedOneIn());
    }
    return archive;
  }

  /** Puts a graph in the summary line, unless one is there: a scenario is about its first. */
  void describe(long size) {
    if (!report.summary().containsKey("size")) {
      report.figure("size", size);
      report.figure("layout", settings.graph().layout().name().toLowerCase(Locale.ROOT));
    }
  }

  private Archive importArchive(Region.Plan plan) {
    try (DirectClient nodes = cluster.visit()) {
      Imported imported = Imported.load(nodes, session, plan);
      site = imported.site();
      awaitBootstrap();
      return imported.archive();
    }
  }

  GitHistory importHistory(GitObjects objects) {
    try (DirectClient nodes = cluster.visit()) {
      var history = new GitHistory(nodes, session, objects);
      site = history.site();
      awaitBootstrap();
      return site.add(history);
    }
  }

  /** Nothing is reclaimed until the index is built and the audit that seeds its queue has ended. */
  private void awaitBootstrap() {
    long start = System.nanoTime();
    report.progress("imported; waiting for the bootstrap");
    awaitCaughtUp(BOOTSTRAP_PATIENCE);
    Time.await(
        BOOTSTRAP_PATIENCE,
        () -> "the bootstrap has not ended: " + cluster.client().status().getBlockersList(),
        () -> cluster.client().status().getHealthy());
    report.add("bootstrap", Time.since(start));
    report.figure("bootstrap_s", Time.since(start));
  }

  /** Starts the editorial load, and lets it warm up. */
  Editors startEditors(Library library, Pace pace) {
    var editors = new Editors(session, library, settings.connections(), pace, random);
    warmUp(editors);
    return editors;
  }

  void warmUp(Editors editors) {
    report.progress("warming up");
    editors.runFor(settings.warmUp());
  }

  Load measure(Editors editors) {
    return measure(editors, () -> editors.runFor(settings.duration()));
  }

  /** Measures the editorial load for as long as the work takes. */
  Load measure(Editors editors, Runnable work) {
    var reading = new AtomicReference<Meter.Reading>();
    Phase phase =
        Phase.of(
            cluster,
            () -> {
              editors.meter().read();
              work.run();
              reading.set(editors.meter().read());
            });
    editors.throwIfFailed();
    return new Load(phase, Objects.requireNonNull(reading.get()), editors);
  }

  /** Waits until the collector has analysed and settled all that is due now. */
  void awaitCaughtUp() {
    awaitCaughtUp(Time.PROMISE);
  }

  private void awaitCaughtUp(Duration patience) {
    long start = System.nanoTime();
    long tid = cluster.client().status().getTid();
    Time.await(
        patience,
        () -> "the collector has not caught up: " + cluster.client().status().getBlockersList(),
        () -> {
          long waited = Time.since(start).toMillis();
          StatusReply status = cluster.client().status();
          return hasCaughtUp(status, tid, waited);
        });
  }

  /** Under a pause nothing is settled, however long one waits. */
  static boolean hasCaughtUp(StatusReply status, long tid, long waitedMs) {
    return status.getAnalysedTid() >= tid
        && (status.getPausesCount() > 0 || status.getReclaimLagMs() <= waitedMs);
  }

  /**
   * Waits until no store or collector has work left from what is reclaimed now, and reports that
   * time.
   */
  void awaitPurged(long windowEnd) {
    WinnowClient client = cluster.client();
    long reclaimed = System.nanoTime();
    // A store's report of new work takes a heartbeat to arrive.
    Time.sleep(Duration.ofSeconds(1));
    Time.await(
        Time.PROMISE,
        () -> "the stores have not purged",
        () -> client.status().getPurgeLagMs() < Time.since(reclaimed).toMillis() - 1_000);
    Time.await(
        Time.PROMISE,
        () -> "the index still has " + total(DEAD_ROWS) + " rows of reclaimed objects",
        () -> total(DEAD_ROWS) < USUAL_DEAD_ROWS);
    Duration after = Time.since(windowEnd);
    report.add("purged", after);
    report.figure("purged_s", after);
  }

  /** A counter's sum over all nodes. */
  long total(String counter) {
    return cluster.client().status().getNodesList().stream()
        .mapToLong(node -> node.getCountersOrDefault(counter, 0))
        .sum();
  }

  /** How many stores hold each body. */
  long copies() {
    return cluster.client().status().getNodesList().stream()
        .filter(node -> node.getRole().equals("store"))
        .limit(COPIES)
        .count();
  }

  /** Does the work with reclaiming paused. */
  <T> T whilePaused(Supplier<T> work) {
    cluster.client().operator().pause("a benchmark is running");
    try {
      return work.get();
    } finally {
      cluster.client().operator().resume();
    }
  }

  long reclaimed() {
    return cluster.client().status().getObjectsReclaimed();
  }

  void reportDisk(String name) {
    report.add(name, "%s", Footprint.inMegabytes(Footprint.disk(cluster)));
  }

  void reportMemory(String name) {
    report.add(name, "resident %s", Footprint.inMegabytes(Footprint.memory(cluster)));
  }

  void finish() {
    report.progress("waiting for the last orphans, then reading every object");
    Census census = checkSite();
    if (settings.audit()) {
      long start = System.nanoTime();
      site().audit(census);
      report.add("clean audit", Time.since(start));
    }
    reportDisk("disk at the end");
    report.add(
        "check",
        "passed; %d live objects of %.0f MB, %d reclaimed of %.0f MB",
        census.live(),
        census.liveBytes() / 1e6,
        census.dead(),
        census.deadBytes() / 1e6);
    report.figure("sweep_limit", sweepLimit);
    report.figure("check", "passed");
  }

  /** In a database of its own, the run does not wait a whole window for its last orphans. */
  private Census checkSite() {
    if (!site().isAlone() || session.window().compareTo(LAST_WINDOW) <= 0) {
      return site().check();
    }
    cluster.client().operator().setGrace(LAST_WINDOW);
    try {
      return site().check();
    } finally {
      cluster.client().operator().setGrace(session.window());
    }
  }

  private void loaded(String what, long objects, long start) {
    double committed = Time.since(start).toMillis() / 1e3;
    awaitCaughtUp();
    report.add(
        "loaded " + what,
        "%d objects in %.1f s, analysed at %.1f s",
        objects,
        committed,
        Time.since(start).toMillis() / 1e3);
  }
}
