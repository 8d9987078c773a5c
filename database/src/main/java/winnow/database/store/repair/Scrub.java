package winnow.database.store.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import winnow.database.store.Contents;
import winnow.database.store.Kinds;
import winnow.database.store.StoreTuning;
import winnow.database.store.Totals;
import winnow.database.store.objects.Header;
import winnow.database.store.objects.HeaderPage;
import winnow.database.store.objects.OldVersions;
import winnow.replica.Replica;
import winnow.runtime.Keys;

/**
 * Reads bodies that nobody has asked for, so that damage is repaired while other copies are sound.
 * It goes through the current bodies once a week or sooner. When {@link Damage} calls for a check,
 * it goes through all bodies at once, old versions included. And it tries failed repairs again.
 */
public final class Scrub {
  private static final long PASS_MS = TimeUnit.DAYS.toMillis(7);
  private static final int LEAST_OBJECTS_A_TURN = 64;

  /** Bodies to check now, and the key at which to go on if there are more of their kind. */
  private record Batch(List<Header> headers, Optional<byte[]> next) {}

  private final Replica replica;
  private final Contents contents;
  private final Damage damage;
  private final Bodies bodies;
  private final StoreTuning.Checking tuning;

  public Scrub(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
    damage = contents.damage();
    tuning = contents.tuning().checking();
  }

  public void start() {
    replica.loop().repeat(tuning.pauseMs(), this::spotCheck);
    replica.loop().repeat(1, this::checkSomeOfAll);
    replica.loop().repeat(tuning.pauseMs() / 5, this::retryRepairs);
  }

  private void spotCheck() {
    Totals totals = contents.totals();
    long left = LEAST_OBJECTS_A_TURN + totals.objects * tuning.pauseMs() / PASS_MS;
    do {
      replica.pace(-Replica.LAZY_MS);
      int most = (int) Math.min(left, tuning.bodiesASlice());
      Batch batch = currentBodies(totals.scrubFrom, most);
      totals.scrubFrom = batch.next().map(key -> Keys.number(key, 0)).orElse(0L);
      left -= batch.headers().isEmpty() ? most : batch.headers().size();
      bodies.check(batch.headers(), true);
    } while (left > 0 && totals.scrubFrom != 0);
  }

  /** Old versions come last, so a body that is replaced meanwhile is not missed. */
  private void checkSomeOfAll() {
    byte[] from = damage.awaitCheck();
    replica.pace(0);
    boolean current = from[0] == Kinds.HEADERS;
    Batch batch =
        current ? currentBodies(Keys.number(from, 0), tuning.bodiesASlice()) : oldBodies(from);
    bodies.check(batch.headers(), false);
    if (batch.next().isPresent() || current) {
      damage.checkedUpTo(batch.next().orElse(Keys.of(Kinds.OLD_VERSIONS, 0, 0)));
    } else {
      damage.checkedAll();
    }
  }

  /** Reclaimed ids count toward the limit, or a slice could be as long as the purge's backlog. */
  private Batch currentBodies(long from, int limit) {
    List<Header> listed = HeaderPage.scan(replica.rows(), _ -> true, from, limit);
    List<Header> headers = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < listed.size(); i++) {
      long id = listed.get(i).id();
      Header newest = contents.headers().get(id);
      if (newest != null && !replica.reclaimed().contains(id)) {
        headers.add(newest);
        bytes += newest.body().size();
      }
      if (bytes >= tuning.bytesASlice() || i + 1 == limit) {
        return new Batch(headers, Optional.of(Keys.of(Kinds.HEADERS, id + 1)));
      }
    }
    return new Batch(headers, Optional.empty());
  }

  private Batch oldBodies(byte[] from) {
    List<OldVersions.Listed> listed = contents.oldVersions().list(from, tuning.bodiesASlice());
    List<Header> headers = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < listed.size(); i++) {
      Header header = listed.get(i).header();
      if (listed.get(i).replacedAt() > replica.time().oldestSnapshot()
          && !replica.reclaimed().contains(header.id())) {
        headers.add(header);
        bytes += header.body().size();
      }
      if (bytes >= tuning.bytesASlice() || i + 1 == tuning.bodiesASlice()) {
        return new Batch(headers, Optional.of(listed.get(i).nextKey()));
      }
    }
    return new Batch(headers, Optional.empty());
  }

  /** Lost bodies are asked for too, since a node may have come back with them. */
  private void retryRepairs() {
    for (long id = 0, version = 0; !damage.isEmpty(); ) {
      replica.pace(0);
      List<Damage.Entry> entries = damage.list(id, version, tuning.repairsAtOnce());
      if (entries.isEmpty()) {
        return;
      }
      List<Header> wanted = new ArrayList<>();
      long bytes = 0;
      for (int i = 0; i < entries.size() && bytes < tuning.bytesASlice(); i++) {
        id = entries.get(i).id();
        version = entries.get(i).version() + 1;
        Optional<Header> header = bodies.readable(id, entries.get(i).version());
        if (header.isPresent()) {
          wanted.add(header.get());
          bytes += header.get().body().size();
        } else {
          damage.remove(id, entries.get(i).version());
        }
      }
      bodies.repair(wanted);
    }
  }
}
