package winnow.collector.safety;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
 */
public final class EvidenceGatherer {
  private final Replica replica;
  private final IndexClient copies;
  private final SweepRecord.Close close;
  private final SetMultimap<Integer, String> searched = LinkedHashMultimap.create();
  private final Map<Integer, List<String>> witnesses = new HashMap<>();

  public EvidenceGatherer(Replica replica, IndexClient copies, SweepRecord.Close close) {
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
    Evidence share = Evidence.none();
    for (String witness : chosen) {
      share = share.with(hear(witness, partition, view), witness.equals(chosen.getFirst()));
    }
    witnesses.put(partition, chosen);
    return share;
  }

  private Evidence hear(String witness, int partition, Viewpoint view) {
    var request = new EvidenceCalls.Report(partition, view, close.sweep());
    while (true) {
      if (copies.ask(witness, request, view.inBackground(false)).await()
          instanceof EvidenceCalls.Reported(Evidence evidence)) {
        return evidence;
      }
    }
  }
}
