package winnow.store.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.Damaged;
import winnow.runtime.Keys;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.Metering.Job;
import winnow.store.StoreTuning;
import winnow.store.Totals;
import winnow.store.objects.Body;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.OldRow;
import winnow.store.objects.OldVersions;
import winnow.store.segments.Region;

/**
 * Reads bodies that nobody has asked for, so that damage is repaired while other copies are sound.
 * It goes through the current bodies once a week or sooner. When {@link Damage} calls for a check,
 * it goes through all bodies at once, old versions included. And it tries failed repairs again.
 */
public final class Scrub {
  private static final long PASS_MS = TimeUnit.DAYS.toMillis(7);
  private static final long POLL_MS = 100;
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

  /**
   * In a fiber. It waits for the log, since a copy that cannot follow that may have gone back to
   * rows which name bodies that it has erased.
   */
  public void start(long openedAt) {
    while (replica.position() == openedAt) {
      replica.loop().sleep(POLL_MS);
    }
    replica.loop().repeat(tuning.pauseMs(), () -> sparingDamagedRows(this::spotCheck));
    replica.loop().repeat(1, () -> sparingDamagedRows(this::checkSomeOfAll));
    replica.loop().repeat(tuning.pauseMs() / 5, () -> sparingDamagedRows(this::retryRepairs));
  }

  /**
   * Damaged rows stop the copy, so that it is replaced. If that has been tried, another stop would
   * only keep it from serving its sound rows.
   */
  private void sparingDamagedRows(Runnable turn) {
    try {
      turn.run();
    } catch (Damaged rows) {
      if (!replica.isDamaged()) {
        throw rows;
      }
      replica.loop().sleep(tuning.pauseMs());
    }
  }

  private void spotCheck() {
    Totals totals = contents.totals();
    long left = LEAST_OBJECTS_A_TURN + totals.objects * tuning.pauseMs() / PASS_MS;
    do {
      replica.pace(-Replica.LAZY_MS);
      int most = (int) Math.min(left, tuning.bodiesASlice());
      readAhead(totals.scrubFrom, most);
      Batch batch =
          metered(() -> currentBodies(totals.scrubFrom, most), it -> bodies.check(it, true));
      totals.scrubFrom = batch.next().map(key -> Keys.number(key, 0)).orElse(0L);
      left -= batch.headers().isEmpty() ? most : batch.headers().size();

    } while (left > 0 && totals.scrubFrom != 0);
  }

  /** Old versions come last, so a body that is replaced meanwhile is not missed. */
  private void checkSomeOfAll() {
    byte[] from = damage.awaitCheck();
    replica.pace(0);
    boolean current = from[0] == Kinds.HEADERS;
    if (current) {
      readAhead(Keys.number(from, 0), tuning.bodiesASlice());
    } else {
      replica.rows().readAhead(() -> oldBodies(from));
    }
    Batch batch =
        metered(
            () ->
                current
                    ? currentBodies(Keys.number(from, 0), tuning.bodiesASlice())
                    : oldBodies(from),
            it -> bodies.check(it, false));
    if (batch.next().isPresent() || current) {
      damage.checkedUpTo(batch.next().orElse(Keys.of(Kinds.OLD_VERSIONS, 0, 0)));
    } else {
      damage.checkedAll();
    }
  }

  private void readAhead(long from, int limit) {
    replica
        .rows()
        .readAhead(() -> touchRegions(HeaderPage.scan(replica.rows(), _ -> true, from, limit)));
  }

  /** Neighbours mostly share a region. */
  private void touchRegions(List<Header> headers) {
    long touched = -1;
    for (Header header : headers) {
      Body body = header.body();
      if (body.address() / Region.BYTES != touched || body.end() / Region.BYTES != touched) {
        contents.space().touch(body);
        touched = body.address() / Region.BYTES;
      }
    }
  }

  /** In a fiber: works on a batch once there is memory for its bodies. */
  private Batch metered(Supplier<Batch> lookUp, Consumer<List<Header>> work) {
    return contents
        .metering()
        .run(
            MemoryUse.BACKGROUND,
            () -> {
              Batch batch = lookUp.get();
              long bytes = batch.headers().stream().mapToLong(it -> it.body().size()).sum();
              return new Job<>(
                  bytes,
                  () -> {
                    work.accept(batch.headers());
                    return batch;
                  });
            });
  }

  /** Reclaimed ids count toward the limit, or a slice could be as long as the purge's backlog. */
  private Batch currentBodies(long from, int limit) {
    contents.headers().flush();
    List<Header> listed = HeaderPage.scan(replica.rows(), _ -> true, from, limit);
    List<Header> headers = new ArrayList<>();
    long bytes = 0;
    for (int i = 0; i < listed.size(); i++) {
      Header newest = listed.get(i);
      long id = newest.id();
      if (!replica.reclaimed().contains(id)) {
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
    OldVersions.Page page =
        contents.oldVersions().list(from, _ -> true, tuning.bodiesASlice(), tuning.bytesASlice());
    List<Header> headers = new ArrayList<>();
    long bytes = 0;
    for (OldRow row : page.rows()) {
      Header header = row.header();
      if (replica.time().mayWantReplacedAt(row.replacedAt())
          && !replica.reclaimed().contains(header.id())) {
        headers.add(header);
        bytes += header.body().size();
      }
      if (bytes >= tuning.bytesASlice()) {
        return new Batch(headers, Optional.of(row.nextKey()));
      }
    }
    return new Batch(headers, page.next());
  }

  /** Lost bodies are asked for too, since a node may have come back with them. */
  private void retryRepairs() {
    Optional<byte[]> next = Optional.of(Keys.of(Kinds.DAMAGED, 0, 0));
    while (next.isPresent() && !damage.isEmpty()) {
      replica.pace(0);
      byte[] from = next.get();
      next = metered(() -> damagedBodies(from), bodies::repair).next();
    }
  }

  /** It forgets those that no snapshot or undo can read any longer. */
  private Batch damagedBodies(byte[] from) {
    List<Header> wanted = new ArrayList<>();
    Optional<byte[]> next = Optional.empty();
    long bytes = 0;
    for (Damage.Entry entry :
        damage.list(Keys.number(from, 0), Keys.number(from, 1), tuning.repairsAtOnce())) {
      next = Optional.of(Keys.of(Kinds.DAMAGED, entry.id(), entry.version() + 1));
      Optional<Header> header = bodies.wanted(entry.id(), entry.version());
      if (header.isPresent()) {
        if (header.get().replaced() != null) {
          damage.noteReplaced(entry);
        }
        wanted.add(header.get());
        bytes += header.get().body().size();
      } else {
        damage.remove(entry.id(), entry.version());
      }
      if (bytes >= tuning.bytesASlice()) {
        break;
      }
    }
    return new Batch(wanted, next);
  }
}
