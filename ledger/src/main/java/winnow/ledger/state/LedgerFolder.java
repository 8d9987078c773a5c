package winnow.ledger.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.ledger.feed.FeedTuning;
import winnow.ledger.state.LedgerTable.Head;
import winnow.model.log.Batch;
import winnow.model.log.LedgerRecord;
import winnow.replica.stream.History;
import winnow.runtime.ClusterVersion;
import winnow.runtime.Consensus;
import winnow.runtime.Damaged;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * Keeps a member's table on disk: opens it, saves it every second, and swaps in a peer's.
 *
 * <p>Tables are numbered. A copy goes into the next number and counts from the moment its head is
 * written, so a crash leaves either the old state or the new. A damaged table may hold the last
 * copy of something, so it stays until this member is proven without it.
 */
public final class LedgerFolder implements History {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerFolder.class);
  private static final String FOLDER = "ledger";

  /** A file in the folder of a table that must not be opened again. */
  private static final String GIVEN_UP = "given-up";

  private static final long SAVE_EVERY_MS = 1_000;

  private final Loop loop;
  private final Disk disk;
  private final Consensus consensus;
  private final FeedTuning feedTuning;
  private final StateCopy copies;
  private final Predicate<LedgerState> othersAreSound;
  private final List<String> leftOver = new ArrayList<>();
  private volatile LedgerTable table;
  private String path = "";
  private long newestNumber;

  /** {@code othersAreSound} may wait. It says whether there are other members, all proven. */
  public LedgerFolder(
      Loop loop,
      Network network,
      Disk disk,
      Consensus consensus,
      FeedTuning feedTuning,
      Predicate<LedgerState> othersAreSound) {
    this.othersAreSound = othersAreSound;
    this.feedTuning = feedTuning;
    this.loop = loop;
    this.disk = disk;
    this.consensus = consensus;
    table = openNewest();
    copies = new StateCopy(loop, network, consensus, this::table);
    loop.repeat(SAVE_EVERY_MS, this::save);
  }

  public LedgerTable table() {
    return table;
  }

  /** In a fiber: durably replaces the table with that of the member at {@code address}. */
  public void copyFrom(String address, ClusterVersion version) {
    String target = nextPath();
    KeyValues rows = disk.openKeyValues(target);
    Head head;
    try {
      head = copies.fetch(address, version, changes -> writeIfItFits(rows, changes));
    } catch (Unavailable e) {
      discard(rows, target);
      throw e;
    }
    discard(table.rows(), path);
    table = new LedgerTable(consensus, rows, head, feedTuning);
    path = target;
    LOG.info("copied the ledger's state at TID {} from {}", head.state().position(), address);
  }

  /** In a fiber. */
  private void writeIfItFits(KeyValues rows, List<KeyValues.Change> changes) {
    long bytes = changes.stream().mapToLong(it -> it.value() == null ? 0 : it.value().length).sum();
    if (Disk.isExhausted(
        disk.freeBytes() - disk.unflushedBytes() - 2 * bytes, disk.reserveBytes())) {
      throw new Unavailable("this member's disk has no room for it; free some space");
    }
    loop.awaitOffloaded(() -> rows.write(changes));
  }

  @Override
  public @Nullable List<Batch> after(long tid, boolean bodies, int maxBytes) {
    try {
      return table.log().after(tid, bodies, maxBytes);
    } catch (Damaged e) {
      LOG.error("the archive after TID {} is damaged; readers must use another member", tid, e);
      return null;
    }
  }

  private void save() {
    if (disk.isExhausted()) {
      return;
    }
    LedgerTable saving = table;
    try {
      if (!copies.pinsLog()) {
        saving.state().prepared().erase(loop, saving.state().clockMs());
      }
      if (!copies.pinsLog()) {
        saving.state().metadata().erase(loop, saving.state().clockMs());
      }
      if (!copies.pinsLog()) {
        saving.state().staged().erase(loop, saving.state().clockMs());
      }
      if (!copies.pinsLog()) {
        LedgerRecord.Cut cut = saving.state().cut();
        loop.awaitOffloaded(() -> saving.log().cut(cut));
      }
      saving.save(loop);
    } catch (Damaged e) {
      throw giveUp(saving, e);
    }
    Optional<Damaged> damage = saving.damage().first();
    if (damage.isPresent() && othersAreSound.test(table.state()) && saving.equals(table)) {
      throw giveUp(saving, damage.get());
    }
    if (!leftOver.isEmpty() && consensus.proven() && table.state().position() > 0) {
      loop.awaitOffloaded(() -> leftOver.forEach(disk::delete));
      leftOver.clear();
    }
  }

  /** The node stops on what this returns, and its next start takes the state from a peer. */
  private Damaged giveUp(LedgerTable damaged, Damaged damage) {
    if (damaged.equals(table)) {
      disk.openFile(path + "/" + GIVEN_UP).close();
    }
    return damage;
  }

  private LedgerTable openNewest() {
    LedgerTable newest = null;
    for (String name : disk.list(FOLDER).reversed()) {
      newestNumber = Math.max(newestNumber, Long.parseLong(name));
      String candidate = FOLDER + "/" + name;
      try {
        if (newest == null) {
          newest = openWhole(candidate);
          path = candidate;
        } else {
          leftOver.add(candidate);
        }
      } catch (Damaged e) {
        LOG.error(
            "{} is damaged; this member takes its state from the log or a peer", candidate, e);
        leftOver.add(candidate);
      }
    }
    if (newest != null) {
      return newest;
    }
    path = nextPath();
    return new LedgerTable(consensus, disk.openKeyValues(path), Head.START, feedTuning);
  }

  /** An unfinished copy is deleted, and gives null. */
  private @Nullable LedgerTable openWhole(String candidate) {
    if (disk.list(candidate).contains(GIVEN_UP)) {
      throw new Damaged("it was given up before this start");
    }
    KeyValues rows = disk.openKeyValues(candidate);
    try {
      byte[] head = rows.get(LedgerTable.HEAD_KEY);
      if (head != null) {
        return new LedgerTable(consensus, rows, Head.decode(head), feedTuning);
      }
    } catch (Damaged e) {
      rows.close();
      throw e;
    }
    discard(rows, candidate);
    return null;
  }

  private String nextPath() {
    return String.format(Locale.ROOT, "%s/%08d", FOLDER, ++newestNumber);
  }

  private void discard(KeyValues rows, String folder) {
    rows.close();
    disk.delete(folder);
  }
}
