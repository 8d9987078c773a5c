package winnow.backup.continuous;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import winnow.backup.DirectClient;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Stretch;
import winnow.backup.storage.BadFile;
import winnow.model.IdSet;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Safeguards;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;

/**
 * A continuous backup that is running. It waits out any failure of the cluster, and ends only if
 * its storage fails. It takes no hold, so it may be killed at any moment.
 *
 * <p>One thread takes the log. Bases have another, and so have the scans that fill gaps, which must
 * not wait for a base. One looks after the files, and deletes what has expired. Another scrubs
 * them. The last tells the ledger of the damage that they find, since the log may be waiting for a
 * store.
 */
public final class Backup implements AutoCloseable {
  private static final Duration STEP = Duration.ofMillis(250);

  /** Each step leaves a file, so steps are this far apart unless the window is short. */
  private static final Duration LONGEST_STEP = Duration.ofSeconds(1);

  private static final int STEPS_A_WINDOW = 16;
  private static final Duration GLANCE = Duration.ofMillis(50);
  private static final Duration INSPECT_EVERY = Duration.ofSeconds(10);

  /** Inspections of a large backup are further apart, by this many times their own length. */
  private static final int INSPECTION_REST_FACTOR = 100;

  private static final Duration LONGEST_INSPECTION_REST = Duration.ofHours(1);

  /**
   * @param keep every state of this much of the past stays restorable
   * @param baseEvery a restore reads at most about this much of the log
   * @param fitsTheSize whether a large database's bases are further apart, up to {@code keep}
   */
  public record Retention(Duration keep, Duration baseEvery, boolean fitsTheSize) {
    public static final Retention STANDARD =
        new Retention(Duration.ofDays(7), Duration.ofDays(1), true);

    /** On average, bases that fit the size read no more than this. That is 8.6 TB a day. */
    private static final long BYTES_A_SECOND = 100_000_000;

    public Retention(Duration keep, Duration baseEvery) {
      this(keep, baseEvery, false);
    }

    /** From the start of a base of this size to the start of the next. */
    Duration after(long baseBytes) {
      Duration bySize = Comparators.min(keep, Duration.ofSeconds(baseBytes / BYTES_A_SECOND));
      return fitsTheSize ? Comparators.max(baseEvery, bySize) : baseEvery;
    }
  }

  private final DirectClient cluster;
  private final BackupFolder folder;
  private final Reporter reporter;
  private final Retention retention;
  private final Consumer<String> notes;
  private final LogTaker log;
  private final ScanTaker scans;
  private final FolderScrub scrub;
  private final List<Thread> threads;

  /** Completes when it is closed, or fails with its folder. */
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

  /** When the newest step began that left all which was acknowledged before it restorable. */
  private final AtomicLong currentAsOfNanos = new AtomicLong(System.nanoTime());

  /** Until when the log pauses. One who waits for it to catch up ends the pause. */
  private final AtomicLong nextStepNanos = new AtomicLong(System.nanoTime());

  /** How often {@link #expire} has deleted something. */
  private final AtomicLong expiries = new AtomicLong();

  private long nextInspectionNanos = System.nanoTime();
  private long scrubbedNanos = System.nanoTime();

  /** Starts one in a folder, without a key or a limit. */
  public Backup(DirectClient cluster, Path path, Retention retention, Consumer<String> notes) {
    this(cluster, BackupFiles.in(path), retention, ReadLimit.NONE, notes);
  }

  /** Starts it. {@code notes} hears what an operator should know, on any thread. */
  public Backup(
      DirectClient cluster,
      BackupFiles files,
      Retention retention,
      ReadLimit limit,
      Consumer<String> notes) {
    this.cluster = cluster;
    this.retention = retention;
    this.notes = notes;

    int partitions = cluster.call(TransferClient::partitions);
    long founded = cluster.call(transferClient -> transferClient.cluster().topology().founded());
    folder = BackupFolder.open(files, founded, partitions, notes);
    reporter = new Reporter(cluster, folder);
    log = new LogTaker(cluster, folder, notes);
    scans = new ScanTaker(cluster, folder, limit, notes, this::requireRunning);
    scrub = new FolderScrub(folder, this::requireRunning);
    try {
      prepare();
    } catch (RuntimeException e) {
      folder.close();
      throw e;
    }
    threads =
        List.of(
            repeat("log", STEP, this::followIfDue),
            repeat("bases", GLANCE, () -> scanNext(true)),
            repeat("gaps", GLANCE, () -> scanNext(false)),
            repeat("files", STEP.multipliedBy(isRemote() ? 20 : 4), this::tendFiles),
            repeat("scrub", STEP, this::scrubIfDue),
            repeat("losses", STEP, this::reportLosses));
  }

  public Catalog catalog() {
    return folder.catalog();
  }

  /** Waits until every commit that was acknowledged before this call can be restored. */
  public boolean catchUpWithin(Duration patience) {
    long began = System.nanoTime();
    while (currentAsOfNanos.get() - began <= 0) {
      if (ended.isDone()) {
        awaitEnd();
        return false;
      }
      if (Duration.ofNanos(System.nanoTime() - began).compareTo(patience) > 0) {
        return false;
      }
      nextStepNanos.set(began);
      Uninterruptibles.sleepUninterruptibly(GLANCE);
    }
    return true;
  }

  /** Catches up, finishes any base that is due or begun, scrubs, and deletes what has expired. */
  public void finishOneRun() {
    Duration forever = ChronoUnit.FOREVER.getDuration();
    catchUpWithin(forever);
    // Only now is it known whether anything has changed, which a new base needs.
    catchUpWithin(forever);
    int last = catalog().stretches().getLast().start().number();
    while (!ended.isDone()
        && catalog().toScan().stream().anyMatch(it -> it.start().number() <= last)) {
      Uninterruptibles.sleepUninterruptibly(GLANCE);
    }
    catchUpWithin(forever);
    try {
      if (!isRemote()) {
        new FolderScrub(folder, this::requireRunning).roundAtFullSpeed();
      }
      expire();
    } catch (TransferFailure e) {
      if (ended.isDone()) {
        // This says why.
        awaitEnd();
      }
      throw e;
    }
    // Reading files back may have found damage, which takes a new base to make up for.
    catchUpWithin(forever);
    folder.requireExpiredAreGone();
  }

  /** Waits until it is closed, or throws what ended it. */
  public void awaitEnd() {
    DirectClient.await(ended);
  }

  @Override
  public void close() {
    ended.complete(true);
    threads.forEach(Uninterruptibles::joinUninterruptibly);
    folder.close();
  }

  static void noteLost(IdSet lost, Consumer<String> notes) {
    lost.forEach(
        id ->
            notes.accept(
                "The body of object %d is damaged in every copy, and is backed up as lost."
                    .formatted(id)));
  }

  private void prepare() {

    if (folder.catalog().stretches().isEmpty()) {
      log.beginAnew();
    } else if (folder.isFull()) {
      // Any other write would end this run before it could make room.
      expire();
    }
    makingRoomFor(this::inspect);
    reporter.takeOver();
  }

  private boolean inspect() {
    long began = System.nanoTime();
    folder.inspect();
    long restNanos = (System.nanoTime() - began) * INSPECTION_REST_FACTOR;
    nextInspectionNanos =
        System.nanoTime()
            + Math.clamp(restNanos, INSPECT_EVERY.toNanos(), LONGEST_INSPECTION_REST.toNanos());
    return false;
  }

  /** A bucket is not scrubbed. It guards its files itself, and charges for reading them. */
  private boolean isRemote() {
    return folder.files().storage().isRemote();
  }

  private boolean followIfDue() {
    return System.nanoTime() - nextStepNanos.get() >= 0 && follow();
  }

  private boolean follow() {
    long began = System.nanoTime();

    beginBaseIfDue();
    DatedSafeguards dated =
        DatedSafeguards.read(
            () -> cluster.askLedger(new LedgerCalls.GetNewest()),
            () -> cluster.askLedger(new Safeguards.Get()));
    LedgerCalls.Newest end = dated.end();
    if (!catalog().bodiesHoldIds() && cluster.declare(false)) {
      folder.noteBodiesHoldIds();
    }

    folder.note(
        new Catalog.Settings(dated.safeguards(), retention.keep().toMillis()),
        OptionalLong.of(dated.inForceBy()));
    boolean reachedEnd = stepUnlessDamaged(end);
    Catalog catalog = folder.catalog();
    Optional<Catalog.Covered> newest = catalog.newest();
    boolean current =
        reachedEnd && newest.filter(it -> it.index() == catalog.stretches().size() - 1).isPresent();
    reporter.report(end.position(), current);
    if (current) {
      currentAsOfNanos.set(began);
    }
    if (reachedEnd) {
      Duration byWindow = Duration.ofMillis(dated.safeguards().graceMs() / STEPS_A_WINDOW);
      nextStepNanos.set(began + Comparators.min(LONGEST_STEP, byWindow).toNanos());
    }
    return !reachedEnd;
  }

  /** The log may meet a missing file before the next inspection does. A new base then follows. */
  private boolean stepUnlessDamaged(LedgerCalls.Newest end) {
    try {
      return log.step(end);
    } catch (BadFile e) {
      reporter.reportIfLower();
      if (!folder.findsNewestDamaged()) {
        throw e;
      }
      return false;
    }
  }

  private void beginBaseIfDue() {
    List<Stretch> recent = folder.catalog().sinceLastBase();
    Stretch base = recent.getFirst();
    boolean changed = recent.size() > 1 || !base.log().isEmpty();
    // A base that began while the time of day was ahead must not put off the next.
    long ageMs = Math.abs(System.currentTimeMillis() - base.start().begunMs());
    if (recent.stream().anyMatch(Stretch::damaged)
        || (base.isScanned()
            && changed
            && ageMs >= retention.after(base.scan().bytes()).toMillis())) {
      folder.beginBase();
    }
  }

  private boolean scanNext(boolean base) {
    folder.catalog().toScan(base).stream().findFirst().ifPresent(scans::take);
    return false;
  }

  private synchronized boolean tendFiles() {
    if (System.nanoTime() - nextInspectionNanos >= 0) {
      inspect();
    }
    expire();
    return false;
  }

  private boolean reportLosses() {
    reporter.reportIfLower();
    return false;
  }

  private boolean scrubIfDue() {
    if (!isRemote() && System.nanoTime() - scrubbedNanos >= INSPECT_EVERY.toNanos()) {
      scrub.roundAtLeisure();
      scrubbedNanos = System.nanoTime();
    }
    return false;
  }

  /** A base is old only if the time of day and the ledger's clock, which cannot jump, agree. */
  private synchronized void expire() {
    long keepMs = retention.keep().toMillis();
    long nowMs = System.currentTimeMillis();
    Set<Stretch.Start> old =
        catalog().stretches().stream()
            .skip(1)
            .filter(it -> it.start().base() && it.isScanned() && nowMs - it.scannedMs() >= keepMs)
            .filter(it -> ageOnTheLedgersClockMs(it) >= keepMs)
            .map(Stretch::start)
            .collect(Collectors.toSet());
    Stretch.Start first = catalog().stretches().getFirst().start();
    folder.expire(it -> old.contains(it.start()), this::requireRunning);
    if (!catalog().stretches().getFirst().start().equals(first)) {
      expiries.incrementAndGet();
    }
  }

  /** Format 1 has no reading of that clock, and the ledger gives a lower bound instead. */
  private long ageOnTheLedgersClockMs(Stretch base) {
    return base.scan().marker() == 0
        ? cluster.askLedger(new LedgerCalls.GetAge(base.wholeFrom())).ageMs()
        : cluster.askLedger(LedgerCalls.GetMoment.NOW).clockMs() - base.scan().clockMs();
  }

  /** A turn returns whether the next should follow at once. */
  private Thread repeat(String name, Duration pause, BooleanSupplier turn) {
    return Thread.ofPlatform()
        .name("backup-" + name)
        .daemon()
        .start(
            () -> {
              while (!ended.isDone()) {
                if (!attempt(turn)) {
                  Uninterruptibles.sleepUninterruptibly(pause);
                }
              }
            });
  }

  private boolean attempt(BooleanSupplier turn) {
    try {
      return makingRoomFor(turn);
    } catch (TransferFailure e) {
      if (!ended.isDone()) {
        notes.accept("Trying again, because " + e.getMessage() + ".");
        Uninterruptibles.sleepUninterruptibly(STEP);
      }
    } catch (RuntimeException | Error e) {
      ended.completeExceptionally(e);
    }
    return false;
  }

  /**
   * A write that fails gives its room back, so the disk does not look full to the next run. If the
   * failure ended each run before the slower expiry, nothing would ever be deleted.
   */
  private boolean makingRoomFor(BooleanSupplier turn) {
    long before = expiries.get();
    try {
      return turn.getAsBoolean();
    } catch (BadFile e) {
      try {
        expire();
      } catch (RuntimeException also) {
        e.addSuppressed(also);
      }
      if (expiries.get() == before) {
        throw e;
      }
      notes.accept(e.getMessage() + ". Trying again, since older files have been deleted.");
      return false;
    }
  }

  private void requireRunning() {
    if (ended.isDone()) {
      throw new TransferFailure("the backup was stopped");
    }
  }
}
