package winnow.collector.safety;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * <p>A witness that reads far slower than the others gets a rival, and the first to finish is kept.
 */
public final class EvidenceGatherer {
  private final Replica replica;
  private final IndexClient copies;
  private final SweepRecord.Close close;
  private final SetMultimap<Integer, String> searched = LinkedHashMultimap.create();
  private final Map<Integer, List<String>> witnesses = new HashMap<>();
  private final Map<Integer, WitnessProgress> progress = new HashMap<>();
  private final long patienceMs;

  public EvidenceGatherer(
      Replica replica, IndexClient copies, SweepRecord.Close close, CollectorTuning limits) {
    patienceMs = limits.sweeping().patienceMs();
    this.replica = replica;
    this.copies = copies;
    this.close = close;
    close.handover().searched().forEach(copy -> searched.put(copy.partition(), copy.address()));
  }

  /**
   * In a fiber: the evidence at or past the viewpoint's position. If a witness fails, this throws
   * {@link Unavailable}, and the next call replaces that witness alone.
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

  private Evidence gather(int partition, Viewpoint view) {
    List<String> chosen = witnesses.remove(partition);
    if (chosen == null) {
      chosen = copies.chooseWitnesses(partition, searched.get(partition));
    }
    Hearing hearing = new Hearing(partition, chosen, view);
    if (view.background()) {
      hearing = quickest(hearing);
    }
    Evidence share = hearing.evidence.await();
    witnesses.put(partition, hearing.heard);
    return share;
  }

  /** In a fiber: waits for the hearing, or for a rival that ends sooner. */
  private Hearing quickest(Hearing first) {
    int partition = first.partition;
    while (!first.evidence.doneWithin(Math.max(1, patienceMs))) {
      Optional<List<String>> others =
          first
              .laggard()
              .flatMap(slow -> copies.otherWitnesses(partition, searched.get(partition), slow));
      if (others.isPresent()) {
        replica.counters().get("witnesses_raced").increment();
        return race(first, new Hearing(partition, others.get(), first.view));
      }
    }
    return first;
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
    private boolean wanted = true;

    Hearing(int partition, List<String> heard, Viewpoint view) {
      this.partition = partition;
      this.heard = heard;
      this.view = view;
      evidence = replica.loop().fork(this::hearAll);
    }

    Optional<String> laggard() {
      return each.entrySet().stream()
          .filter(witness -> witness.getValue().canBeOvertaken(progress.values(), patienceMs))
          .map(Map.Entry::getKey)
          .findFirst();
    }

    void giveWayTo(Hearing winner) {
      wanted = false;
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
        if (testimony instanceof EvidenceCalls.Reported reported) {
          return reported.evidence();
        }
      }
      throw new Unavailable("another witness has finished first");
    }

    /** Another witness would have to read the whole share again, so a large set asks twice. */
    private EvidenceCalls.Testimony poll(String witness, EvidenceCalls.Report request) {
      try {
        return copies.longPoll(witness, request).await();
      } catch (Unavailable e) {
        if (!wanted || !view.background() || !copies.isUp(partition, witness)) {
          throw e;
        }
        return copies.longPoll(witness, request).await();
      }
    }
  }
}
