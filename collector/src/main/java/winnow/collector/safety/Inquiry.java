package winnow.collector.safety;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import winnow.collector.reading.Copies;
import winnow.collector.reading.ReclaimedLookup;
import winnow.collector.reading.Viewpoint;
import winnow.model.IdSet;
import winnow.runtime.Promise;

/**
 * Gathers one sweep's {@link Evidence} from one {@link Witness} of each partition, which is not the
 * copy that was searched.
 */
public final class Inquiry {

  private static final class Source {
    final String address;
    long examined;
    long members;
    long bytes;

    Source(String address) {
      this.address = address;
    }
  }

  private final Copies copies;
  private final int partitions;
  private final int chunksInFlight;
  private final long sweep;
  private final Evidence evidence = Evidence.none();
  private final Map<Integer, Source> sources = new TreeMap<>();
  private final ArrayDeque<List<Promise<EvidenceCalls.Examined>>> examining = new ArrayDeque<>();

  public Inquiry(Copies copies, int partitions, long sweep, int chunksInFlight) {
    this.chunksInFlight = chunksInFlight;
    this.copies = copies;
    this.partitions = partitions;
    this.sweep = sweep;
  }

  public Evidence evidence() {
    return evidence;
  }

  /** The size of the members' bodies, once all that are used or reclaimed have been withdrawn. */
  public long bytes() {
    return sources.values().stream().mapToLong(source -> source.bytes).sum();
  }

  /** Starts the examination of newly condemned ids. It waits only if much is in flight. */
  public void examine(IdSet ids, Viewpoint view) {
    awaitExamined(chunksInFlight - 1);
    List<Promise<EvidenceCalls.Examined>> replies = new ArrayList<>();
    ids.byPartition(partitions)
        .forEach(
            (partition, share) -> {
              Source source =
                  sources.computeIfAbsent(partition, to -> new Source(copies.chooseWitness(to)));
              source.examined += share.size();
              source.members += share.size();
              var request = new EvidenceCalls.Examine(partition, view, sweep, share);
              replies.add(copies.ask(source.address, request, view));
            });
    examining.add(replies);
  }

  public void awaitExamined() {
    awaitExamined(0);
  }

  /** Brings the evidence up to the viewpoint's position. */
  public void report(Viewpoint view) {
    List<Runnable> arrivals = new ArrayList<>();
    sources.forEach(
        (partition, source) -> {
          if (source.members > 0) {
            var request =
                new EvidenceCalls.Report(partition, view.position(), sweep, source.examined);
            Promise<EvidenceCalls.Reported> reply = copies.ask(source.address, request, view);
            arrivals.add(() -> absorb(partition, source, reply.await()));
          }
        });
    arrivals.forEach(Runnable::run);
  }

  /**
   * In a fiber: looks up the referrers outside the set, at or past the viewpoint's position.
   * Another sweep may have reclaimed one, and a witness lists it until it is released.
   */
  public void lookUpOutsiders(IdSet members, Viewpoint view) {
    evidence
        .goneReferrers()
        .addAll(ReclaimedLookup.among(evidence.outsiders(members), copies, view));
  }

  /** Notes that members are about to be spared, while the sweep still holds them. */
  public void withdraw(IdSet ids, Viewpoint view) {
    List<Runnable> arrivals = new ArrayList<>();
    ids.byPartition(partitions)
        .forEach(
            (partition, share) -> {
              Source source = Objects.requireNonNull(sources.get(partition));
              source.members -= share.size();
              var request =
                  new EvidenceCalls.Withdraw(partition, view, sweep, source.examined, share);
              Promise<EvidenceCalls.Withdrawn> reply = copies.ask(source.address, request, view);
              arrivals.add(() -> absorb(source, reply.await()));
            });
    arrivals.forEach(Runnable::run);
    evidence.spared().addAll(ids);
  }

  private void awaitExamined(int chunksLeft) {
    while (examining.size() > chunksLeft) {
      for (EvidenceCalls.Examined reply : Promise.awaitAll(examining.remove())) {
        evidence.referrers().addAll(reply.referrers());
      }
    }
  }

  private void absorb(int partition, Source source, EvidenceCalls.Reported reply) {
    if (reply.members() != source.members) {
      evidence.miscounted().add(partition);
    }
    evidence.used().addAll(reply.used());
    evidence.reclaimed().addAll(reply.reclaimed());
    source.bytes = reply.bytes();
  }

  private void absorb(Source source, EvidenceCalls.Withdrawn reply) {
    evidence.referentsOfSpared().addAll(reply.referents());
    source.bytes = reply.bytes();
  }
}
