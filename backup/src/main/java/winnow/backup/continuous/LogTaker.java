package winnow.backup.continuous;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import winnow.backup.DirectClient;
import winnow.backup.Workers;
import winnow.backup.folder.BackupFolder;
import winnow.backup.folder.LogWriter;
import winnow.backup.folder.Piece;
import winnow.backup.folder.Stretch;
import winnow.ledger.BackupCalls;
import winnow.ledger.feed.ChangePage;
import winnow.ledger.feed.FeedCalls;
import winnow.model.Ids;
import winnow.model.PositionsSeen;
import winnow.model.Topology;
import winnow.model.message.LedgerCalls;
import winnow.store.BulkCalls;
import winnow.transfer.LostBodyCheck;
import winnow.transfer.TransferFailure;

/**
 * Takes a backup's log: the change feed names what each commit wrote, the stores give those
 * versions, and the leader says what was reclaimed.
 *
 * <p>A step counts only if the TID at which it began is still inside the window when it ends. Then
 * no version has expired, and an object that a store left out is among the step's reclaimed ids.
 * Otherwise the log starts afresh in a new stretch, whose scan makes up for the gap.
 *
 * <p>It also counts only if the ledger, asked last of all, has kept every position that it rests
 * on. Otherwise a new base is taken.
 */
record LogTaker(
    DirectClient cluster,
    BackupFolder folder,
    Consumer<String> notes,
    LogWriter writer,
    StepSize size) {
  /** One commit may have millions. */
  private static final int IDS_A_CALL = 1 << 16;

  private static final long IDLE_NOTE_MICROS = 5_000_000;

  private record Wanted(LongArrayList ids, LongArrayList tids) {
    /** Each object's versions then stand together, so a store can give most of them as edits. */
    void sort() {
      LongArrays.quickSort(ids.elements(), tids.elements(), 0, ids.size());
    }
  }

  LogTaker(DirectClient cluster, BackupFolder folder, Consumer<String> notes) {
    this(cluster, folder, notes, new StepSize());
  }

  LogTaker(DirectClient cluster, BackupFolder folder, Consumer<String> notes, StepSize size) {
    this(cluster, folder, notes, new LogWriter(folder.files()), size);
  }

  /** Begins a stretch at the newest commit, with a base that owes nothing to earlier ones. */
  void beginAnew() {
    BackupCalls.News news = news(BackupCalls.Place.NOWHERE);
    // With no commit since a recovery, the newest commit is from before the TIDs that were lost.
    long resumesAt =
        cluster.call(
            transferClient -> {
              PositionsSeen seen = new PositionsSeen();
              seen.add(news.newest().end());
              if (transferClient.verify(seen) != LedgerCalls.Continuity.KEPT) {
                throw new TransferFailure("an import or a recovery of the ledger is under way");
              }
              return transferClient.cluster().topology().gaps().stream()
                  .mapToLong(Topology.Gap::before)
                  .max()
                  .orElse(0);
            });
    folder.beginAnew(headAt(news), resumesAt);
  }

  /** Returns whether it has reached {@code newest}. */
  boolean step(LedgerCalls.Newest newest) {
    Stretch stretch = folder.catalog().stretches().getLast();
    Stretch.Head head = stretch.head();
    PositionsSeen seen = new PositionsSeen();
    seen.add(head.position());
    seen.add(newest.end());
    folder.catalog().toScan().forEach(it -> it.scan().seen().forEach(seen::add));
    if (head.through() == newest.lastCommit() && isEmpty(news(head.place()))) {
      boolean isKept = isKept(seen, true);
      if (isKept) {
        noteIdle(stretch, newest.position());
      }
      return isKept;
    }
    Optional<List<ChangePage.Change>> commits = commits(head.through(), newest);
    try (LogWriter.Step file = writer.begin(stretch)) {
      if (commits.isPresent() && !copyVersions(commits.get(), file, seen)) {
        return false;
      }
      BackupCalls.News news = news(head.place());
      seen.add(news.newest().end());
      if (!isKept(seen, news.link() != BackupCalls.Link.BROKEN)) {
        return false;
      }
      if (commits.isEmpty() || news.newest().oldestSnapshot() > head.through()) {
        notes.accept(
            "The commits after TID %d are out of reach. Catching up.".formatted(head.through()));
        folder.beginCatchingUp(headAt(news));
      } else if (news.link() == BackupCalls.Link.FORGOTTEN) {
        folder.beginCatchingUp(headAt(head.through(), news));
      } else {
        long through = commits.get().isEmpty() ? head.through() : commits.get().getLast().tid();
        sweepsIn(news).forEach(it -> file.add(new Piece.Reclaimed(it.tid() - 1, it.ids())));
        file.add(new Piece.StepEnd(through));
        file.finish(log -> folder.update(stretch, it -> it.logged(headAt(through, news), log)));
        return through >= newest.lastCommit();
      }
      return false;
    }
  }

  /** So a standby can tell a database without commits from a backup that has stopped. */
  private void noteIdle(Stretch stretch, long position) {
    if (position - stretch.head().currentAt() >= IDLE_NOTE_MICROS) {
      folder.update(stretch, it -> it.logged(it.head().stillCurrentAt(position), it.log()));
    }
  }

  /** If the history is not the one that the backup has followed, it begins anew. */
  private boolean isKept(PositionsSeen seen, boolean linked) {
    LedgerCalls.Continuity continuity = cluster.call(transferClient -> transferClient.verify(seen));
    if (linked && continuity == LedgerCalls.Continuity.KEPT) {
      return true;
    }
    beginAnew();
    notes.accept(
        continuity == LedgerCalls.Continuity.IMPORTED
            ? "The database was imported, so a new base is taken."
            : "The database was recovered to an earlier state, so a new base is taken.");
    return false;
  }

  /** The next commits up to {@code newest}, which names their history, unless out of reach. */
  private Optional<List<ChangePage.Change>> commits(long after, LedgerCalls.Newest newest) {
    List<ChangePage.Change> commits = new ArrayList<>();
    long mostIds = size.begin();
    long ids = 0;
    for (long through = after; through < newest.lastCommit() && ids < mostIds; ) {
      if (newest.oldestSnapshot() > after
          || !(cluster.askLedger(new FeedCalls.GetPage(through))
              instanceof FeedCalls.Found(ChangePage page))) {
        return Optional.empty();
      }
      for (ChangePage.Change commit : page.commitsAfter(through)) {
        if (commit.tid() <= newest.lastCommit() && ids < mostIds) {
          commits.add(commit);
          ids += 1 + commit.written().length;
        }
      }
      if (page.through() <= through) {
        // The leader has gone back, as after a forced recovery. The step's news will say so.
        break;
      }
      through = page.through();
    }
    return Optional.of(commits);
  }

  /**
   * An object's versions go to the file in the order of their TIDs. False if they are too large for
   * one step, which a single commit never is.
   */
  private boolean copyVersions(
      List<ChangePage.Change> commits, LogWriter.Step file, PositionsSeen seen) {
    Map<Integer, Wanted> wanted = new TreeMap<>();
    int partitions = folder.catalog().partitions();
    for (ChangePage.Change commit : commits) {
      for (long id : commit.written()) {
        Wanted share =
            wanted.computeIfAbsent(
                Ids.partition(id, partitions),
                _ -> new Wanted(new LongArrayList(), new LongArrayList()));
        share.ids().add(id);
        share.tids().add(commit.tid());
      }
    }
    List<Map.Entry<Integer, Wanted>> shares = List.copyOf(wanted.entrySet());
    BooleanSupplier fits = () -> commits.size() == 1 || !size.isExceeded();
    Workers.each(
        shares.size(),
        Workers.READERS,
        i -> copyShare(shares.get(i).getKey(), shares.get(i).getValue(), file, seen, fits));
    return wanted.values().stream().allMatch(share -> share.ids().isEmpty());
  }

  private void copyShare(
      int partition, Wanted wanted, LogWriter.Step file, PositionsSeen seen, BooleanSupplier fits) {
    wanted.sort();
    while (!wanted.ids().isEmpty() && fits.getAsBoolean()) {
      int asked = Math.min(wanted.ids().size(), IDS_A_CALL);
      BulkCalls.Written answer =
          cluster.askStore(
              new BulkCalls.GetWritten(
                  partition,
                  wanted.ids().subList(0, asked).toLongArray(),
                  wanted.tids().subList(0, asked).toLongArray()));
      seen.add(answer.position());
      size.took(
          answer.answered(), answer.versions().stream().mapToLong(it -> it.item().bytes()).sum());
      LostBodyCheck checked =
          cluster.call(
              transferClient ->
                  LostBodyCheck.on(transferClient, partition, answer.versions(), answer.lost()));
      var page = new Piece.Versions(checked.versions(), checked.lost(), 0);
      file.add(new Piece.Edited(page, answer.edits()));
      Backup.noteLost(checked.lost(), notes);
      wanted.ids().removeElements(0, answer.answered());
      wanted.tids().removeElements(0, answer.answered());
    }
  }

  private BackupCalls.News news(BackupCalls.Place since) {
    return cluster.askLedger(new BackupCalls.GetNews(since, /* dated= */ true));
  }

  /** A ledger that gives no TIDs has reclaimed the ids by its newest position at the latest. */
  private static List<BackupCalls.Swept> sweepsIn(BackupCalls.News news) {
    return news.sweeps().isEmpty() && !news.reclaimed().isEmpty()
        ? List.of(new BackupCalls.Swept(news.newest().position(), news.reclaimed()))
        : news.sweeps();
  }

  private static boolean isEmpty(BackupCalls.News news) {
    return news.link() == BackupCalls.Link.WHOLE && news.reclaimed().isEmpty();
  }

  private Stretch.Head headAt(BackupCalls.News news) {
    return headAt(news.newest().lastCommit(), news);
  }

  /** The place is never before the TID, so that losing the TID's history breaks the link. */
  private Stretch.Head headAt(long through, BackupCalls.News news) {
    boolean isCurrent = through >= news.newest().lastCommit();
    var place = new BackupCalls.Place(news.newest().position(), news.reclaimedInAll());
    return new Stretch.Head(
        through,
        place,
        news.newest().idOnTheLine(),
        news.newest().term(),
        news.gaps(),
        isCurrent ? news.newest().position() : 0);
  }
}
