package winnow.collector.safety;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import winnow.collector.index.CollectorTuning;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.model.log.SweepRecord;
import winnow.replica.Replica;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Gathers the {@link Evidence} on a closed set from a {@link Witness} of each partition.
 * Coordinators choose witnesses alike, so one that takes over finds those that have done the
 * reading.
 *
 * <p>No gathering waits for a slow witness if another could answer sooner. For a small set any
 * independent copy can, and for a large one a {@link #prepareStandbys standby}. Otherwise a witness
 * gets a rival only if it reads far slower than the others. The first to answer is kept.
 */
public final class EvidenceGatherer {
  /** A witness that has nothing long to read is late after this part of a call's timeout. */
  private static final int LATE_DIVISOR = 10;

  private final Replica replica;
  private final IndexClient copies;
  private final SweepRecord.Close close;
  private final SetMultimap<Integer, String> searched = LinkedHashMultimap.create();
  private final Map<Integer, List<String>> witnesses = new HashMap<>();
  private final Map<Integer, WitnessProgress> progress = new HashMap<>();
  private final Map<Integer, List<String>> standbys = new HashMap<>();
  private final Set<Integer> standbysReading = new HashSet<>();
  private final boolean large;
  private final long patienceMs;
  private final long lateMs;

  public EvidenceGatherer(
      Replica replica, IndexClient copies, SweepRecord.Close close, CollectorTuning limits) {
    patienceMs = Math.max(1, limits.sweeping().patienceMs());
    lateMs = Math.max(1, limits.sweeping().quickTimeoutMs() / LATE_DIVISOR);
    large = close.objects() > limits.quickRows();
    this.replica = replica;
    this.copies = copies;
    this.close = close;
    close.handover().searched().forEach(copy -> searched.put(copy.partition(), copy.address()));
  }

  /**
   * In a fiber: the evidence at or past the viewpoint's position. If a partition gives none, this
   * throws {@link Unavailable}, and the other partitions keep their witnesses.
   */
  public Evidence gather(Viewpoint view) {
    List<Promise<Evidence>> shares = new ArrayList<>();
    for (int partition : close.partitions()) {
      shares.add(replica.loop().fork(() -> gather(partition, view)));
    }
    Evidence all = Evidence.none();
    for (Evidence share : Promise.awaitAll(shares)) {
      all = all.with(share, true);
    }
    return all;
  }

  /**
   * Has a second witness in each partition read its share, or catch up. It does not wait. That
   * doubles the reading, so it is for a set with time to spare.
   */
  public void prepareStandbys(Viewpoint view) {
    for (int partition : close.partitions()) {
      if (witnesses.containsKey(partition) && standbysReading.add(partition)) {
        String first = Objects.requireNonNull(witnesses.get(partition)).getFirst();
        replica
            .loop()
            .fork(() -> prepareStandby(partition, first, view))
            .whenDone(() -> standbysReading.remove(partition));
      }
    }
  }

  private boolean prepareStandby(int partition, String first, Viewpoint view) {
    Optional<List<String>> others =
        standbyFor(partition, first).or(() -> besides(partition, first));
    try {
      others.ifPresent(
          heard -> {
            new Hearing(partition, heard, view).evidence.await();
            standbys.put(partition, heard);
          });
    } catch (Unavailable e) {
      standbys.remove(partition);
    }
    return true;
  }

  private Evidence gather(int partition, Viewpoint view) {
    List<String> chosen = witnesses.get(partition);
    boolean hasRead = chosen != null;
    if (chosen == null) {
      chosen = copies.chooseWitnesses(partition, searched.get(partition));
    }
    // Under a seal there is no time to ask twice, and one lost call must not cost a large share.
    if (!large || view.background()) {
      witnesses.remove(partition);
    }
    Hearing hearing = quickest(new Hearing(partition, chosen, view), hasRead);
    Evidence share = hearing.evidence.await();
    witnesses.put(partition, hearing.heard);
    return share;
  }

  /** In a fiber: waits for the hearing, or for a rival that ends sooner. */
  private Hearing quickest(Hearing first, boolean hasRead) {
    int partition = first.partition;
    boolean mayBeLate = !large || (hasRead && standbys.containsKey(partition));
    for (boolean ended = false; !ended; ) {
      ended = first.evidence.doneWithin(mayBeLate ? lateMs : patienceMs);
      Optional<List<String>> others = first.awaited().flatMap(late -> rivalOf(first, late));
      if (others.isPresent() && !first.evidence.succeeded()) {
        replica.counters().get("witnesses_raced").increment();
        return race(first, new Hearing(partition, others.get(), first.view));
      }
    }
    return first;
  }

  private Optional<List<String>> rivalOf(Hearing first, String late) {
    int partition = first.partition;
    if (!large) {
      return besides(partition, late);
    }
    return standbyFor(partition, late)
        .or(
            () ->
                first
                    .laggard()
                    .filter(_ -> first.view.background())
                    .flatMap(slow -> besides(partition, slow)));
  }

  private Optional<List<String>> standbyFor(int partition, String witness) {
    return Optional.ofNullable(standbys.get(partition)).filter(heard -> !heard.contains(witness));
  }

  private Optional<List<String>> besides(int partition, String witness) {
    return copies.otherWitnesses(partition, searched.get(partition), witness);
  }

  private static Hearing race(Hearing first, Hearing rival) {
    Promise<Hearing> ended = new Promise<>();
    first.evidence.whenDone(() -> ended.complete(first.evidence.succeeded() ? first : rival));
    rival.evidence.whenDone(() -> ended.complete(rival.evidence.succeeded() ? rival : first));
    Hearing winner = ended.await();
    (winner.equals(first) ? rival : first).giveWayTo(winner);
    return winner;
  }

  /** Asks one partition's witnesses until each has reported. */
  private final class Hearing {
    final int partition;
    final List<String> heard;
    final Viewpoint view;
    final Promise<Evidence> evidence;
    private final Map<String, WitnessProgress> each = new TreeMap<>();
    private final Set<String> reported = new HashSet<>();
    private boolean wanted = true;

    Hearing(int partition, List<String> heard, Viewpoint view) {
      this.partition = partition;
      this.heard = heard;
      this.view = view;
      evidence = replica.loop().fork(this::hearAll);
    }

    /** A witness that has not reported. */
    Optional<String> awaited() {
      return heard.stream().filter(witness -> !reported.contains(witness)).findFirst();
    }

    Optional<String> laggard() {
      return each.entrySet().stream()
          .filter(witness -> witness.getValue().canBeOvertaken(progress.values(), patienceMs))
          .map(Map.Entry::getKey)
          .findFirst();
    }

    /** Where there is a standby, both have done their reading, and either may be needed again. */
    void giveWayTo(Hearing winner) {
      wanted = false;
      if (standbys.containsKey(partition)) {
        return;
      }
      var excuse = new EvidenceCalls.Excuse(partition, close.sweep());
      heard.stream()
          .filter(witness -> !winner.heard.contains(witness))
          .forEach(witness -> copies.ask(witness, excuse, view));
    }

    private Evidence hearAll() {
      List<Promise<Evidence>> further =
          heard.stream().skip(1).map(witness -> replica.loop().fork(() -> hear(witness))).toList();
      Evidence share = Evidence.none().with(hear(heard.getFirst()), true);
      for (Evidence more : Promise.awaitAll(further)) {
        share = share.with(more, false);
      }
      return share;
    }

    private Evidence hear(String witness) {
      var request = new EvidenceCalls.Report(partition, view, close.sweep());
      while (wanted) {
        EvidenceCalls.Testimony testimony = poll(witness, request);
        each.put(witness, testimony.progress());
        progress.put(partition, testimony.progress());
        if (testimony instanceof EvidenceCalls.Reported report) {
          reported.add(witness);
          return report.evidence();
        }
      }
      throw new Unavailable("another witness has finished first");
    }

    /**
     * Another witness would have to read the whole share again, so a large set asks twice. A
     * witness that is behind the log is waited for, unless another copy is much better.
     */
    private EvidenceCalls.Testimony poll(String witness, EvidenceCalls.Report request) {
      try {
        return copies.longPoll(witness, request).await();
      } catch (Unavailable e) {
        boolean hasCaughtUp = copies.awaitLagging(partition, witness, view, () -> waitsOut(e));
        if (!wanted || !(hasCaughtUp || view.background()) || !copies.isUp(partition, witness)) {
          throw e;
        }
        return copies.longPoll(witness, request).await();
      }
    }

    private boolean waitsOut(Unavailable failure) {
      copies.failures().add(failure);
      return wanted && replica.reclaimed().openSet(close.sweep()).isPresent();
    }
  }
}
