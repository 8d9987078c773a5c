package winnow.collector.safety;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.Reading;
import winnow.model.IdBits;
import winnow.model.IdSet;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/**
 * One partition's evidence about open sweeps. It reads each condemned row once and notes later uses
 * as they are analysed, so the report under a seal reads nothing, however large the set.
 *
 * <p>This is soft state. A copy that lacks any of it refuses to report, and the sweep starts over.
 */
public final class Witness {
  /** Each examined id is in at most one of the other three sets. */
  private static final class Watch {
    final IdBits examined = new IdBits();
    final IdBits unused = new IdBits();
    final IdSet used = new IdSet();
    final IdSet reclaimed = new IdSet();
    long unusedBytes;

    boolean discount(Row row) {
      boolean counted = unused.remove(row.id());
      unusedBytes -= counted ? row.size() : 0;
      return counted;
    }
  }

  private final Replica replica;
  private final Map<Long, Watch> watches = new LinkedHashMap<>();

  public Witness(Replica replica) {
    this.replica = replica;
  }

  public void serve(Index index) {
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(EvidenceCalls.Examine.class, partition, request -> examine(request, index));
    network.serve(EvidenceCalls.Withdraw.class, partition, request -> withdraw(request, index));
    network.serve(EvidenceCalls.Report.class, partition, request -> report(request, index));
  }

  /** Called with an object's old row, whenever a commit uses it. */
  public void beforeUse(Row row) {
    for (Watch watch : watches.values()) {
      if (watch.discount(row)) {
        watch.used.add(row.id());
      }
    }
  }

  /** Stops watching sweeps that hold nothing here any more. */
  public void dropClosed() {
    watches.keySet().removeIf(sweep -> replica.reclaimed().condemned(sweep).isEmpty());
  }

  private EvidenceCalls.Examined examine(EvidenceCalls.Examine request, Index index) {
    Reading reading = new Reading(replica, index, request.view());
    Watch watch = watches.computeIfAbsent(request.sweep(), _ -> new Watch());
    IdBits referrers = new IdBits();
    request
        .ids()
        .forEach(
            id -> {
              Row row = reading.living(id);
              if (watch.examined.add(id)) {
                classify(watch, id, row, request.view().horizon());
              }
              if (row != null && row.used() <= request.view().horizon()) {
                addReferrers(reading, row, referrers);
              }
            });
    return new EvidenceCalls.Examined(referrers.without(watch.examined));
  }

  private static void classify(Watch watch, long id, @Nullable Row row, long horizon) {
    if (row == null) {
      watch.reclaimed.add(id);
    } else if (row.used() > horizon) {
      watch.used.add(id);
    } else {
      watch.unused.add(id);
      watch.unusedBytes += row.size();
    }
  }

  /** A hub may be used while its chunks are read. It will be spared, so its referrers are moot. */
  private static void addReferrers(Reading reading, Row row, IdBits referrers) {
    if (row.referrers().isWhole()) {
      reading.referrers(row, referrers::add);
      return;
    }
    IdSet found = new IdSet();
    reading.referrers(row, found::add);
    Row after = reading.living(row.id());
    if (after != null && after.used() == row.used()) {
      found.forEach(referrers::add);
    }
  }

  private EvidenceCalls.Reported report(EvidenceCalls.Report request, Index index) {
    replica.awaitPosition(request.position());
    index.alarm().requireSilent();
    Watch watch = wholeWatch(request.sweep(), request.examined());
    IdSet condemned = replica.reclaimed().condemned(request.sweep());
    if (condemned.isEmpty()) {
      throw new Unavailable("sweep " + request.sweep() + " has ended");
    }
    return new EvidenceCalls.Reported(
        condemned.size(),
        watch.used.and(condemned),
        watch.reclaimed.and(condemned),
        watch.unusedBytes);
  }

  private EvidenceCalls.Withdrawn withdraw(EvidenceCalls.Withdraw request, Index index) {
    Reading reading = new Reading(replica, index, request.view());
    Watch watch = wholeWatch(request.sweep(), request.examined());
    IdSet referents = new IdSet();
    request
        .ids()
        .forEach(
            id -> {
              Row row = reading.living(id);
              if (row != null) {
                watch.discount(row);
                reading.referents(row, referents::add);
              }
            });
    return new EvidenceCalls.Withdrawn(referents, watch.unusedBytes);
  }

  private Watch wholeWatch(long sweep, long examined) {
    Watch watch = watches.get(sweep);
    if (watch == null || watch.examined.size() != examined) {
      throw new Unavailable("this copy has not watched all that sweep " + sweep + " condemned");
    }
    return watch;
  }
}
