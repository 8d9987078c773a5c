package winnow.collector.safety;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.collector.index.Index;
import winnow.collector.index.Row;
import winnow.collector.reading.IndexClient;
import winnow.collector.reading.Viewpoint;
import winnow.collector.safety.EvidenceCalls.Excuse;
import winnow.collector.safety.EvidenceCalls.FindMembers;
import winnow.collector.safety.EvidenceCalls.FindOutsiders;
import winnow.collector.safety.EvidenceCalls.Found;
import winnow.collector.safety.EvidenceCalls.Pending;
import winnow.collector.safety.EvidenceCalls.Report;
import winnow.collector.safety.EvidenceCalls.Reported;
import winnow.collector.safety.EvidenceCalls.Testimony;
import winnow.gate.OpenSet;
import winnow.model.IdSet;
import winnow.model.message.Request;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * One copy's evidence about open sets. A {@link WitnessedSet} outlives the coordinator that asked
 * for it, so that another can finish the sweep and read nothing again.
 */
public final class Witness {
  /** A watch, with the reading that it does for a report at {@code position}. */
  private static final class Case {
    final WitnessedSet watch;
    @Nullable Promise<Boolean> catchingUp;
    long position;

    Case(WitnessedSet watch) {
      this.watch = watch;
    }
  }

  private final Replica replica;
  private final Map<OpenSet, Case> cases = new LinkedHashMap<>();

  public Witness(Replica replica) {
    this.replica = replica;
  }

  public void serve(Index index, IndexClient copies) {
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(Report.class, partition, request -> report(request, index, copies));
    network.serve(FindOutsiders.class, partition, request -> findOutsiders(request, index));
    network.serve(FindMembers.class, partition, this::findMembers);
    network.serve(Excuse.class, partition, this::excuse);
  }

  /** Called with an object's old row, whenever a commit uses it. */
  public void beforeUse(Row row) {
    for (Case open : cases.values()) {
      open.watch.beforeUse(row);
    }
  }

  /** Called with newly reclaimed objects, before their rows can be purged. */
  public void beforePurge(IdSet ids) {
    cases.values().forEach(open -> open.watch.beforePurge(ids));
  }

  public void ended(OpenSet set) {
    cases.remove(set);
  }

  private Testimony report(Report request, Index index, IndexClient copies) {
    Viewpoint view = request.view();
    replica.awaitPosition(view.position());
    OpenSet set =
        replica
            .reclaimed()
            .openSet(request.sweep())
            .filter(open -> open.close().isPresent() && open.closedAt() <= view.position())
            .orElseThrow(() -> new Unavailable("sweep " + request.sweep() + " has ended"));
    Case open =
        cases.computeIfAbsent(set, _ -> new Case(new WitnessedSet(replica, index, copies, set)));
    if (open.catchingUp == null) {
      open.position = view.position();
      open.catchingUp = replica.loop().fork(() -> catchUp(set, open, view));
    }
    Promise<Boolean> reading = open.catchingUp;
    if (!reading.doneWithin(index.limits().sweeping().quickTimeoutMs() / 4)
        || !reading.equals(open.catchingUp)) {
      return new Pending(open.watch.progress());
    }
    open.catchingUp = null;
    reading.await();
    index.alarm().requireSilent();
    open.watch.requireOpen();
    WitnessProgress progress = open.watch.progress();
    return open.position < view.position()
        ? new Pending(progress)
        : new Reported(open.watch.evidence(), progress);
  }

  private Request.Done excuse(Excuse request) {
    replica
        .reclaimed()
        .openSet(request.sweep())
        .map(cases::remove)
        .ifPresent(open -> open.watch.abandon());
    return new Request.Done();
  }

  /** A watch that failed halfway through a row may lack its referrers, so it is dropped. */
  private boolean catchUp(OpenSet set, Case open, Viewpoint view) {
    try {
      open.watch.catchUp(view);
      return true;
    } catch (Unavailable e) {
      cases.remove(set, open);
      throw e;
    }
  }

  private Found findOutsiders(FindOutsiders request, Index index) {
    replica.awaitPosition(request.position());
    Reclaimed reclaimed = replica.reclaimed();
    IdSet others =
        reclaimed
            .openSet(request.sweep())
            .map(set -> request.ids().without(set.condemned()))
            .orElse(request.ids());
    IdSet gone = reclaimed.among(others);
    if (!overtakers(gone, request.horizon(), index).isEmpty()) {
      throw new Unavailable("a referrer has overtaken the judge, which must come to it first");
    }
    return new Found(others.without(gone));
  }

  /**
   * Those of these reclaimed objects that may have gone for an unjudged commit after this TID. What
   * they refer to may have been reachable until that commit. So a set of an earlier one must wait,
   * since its rows are removed as soon as the judge has passed that.
   */
  private IdSet overtakers(IdSet gone, long horizon, Index index) {
    long after = Math.max(horizon, index.marks().judged().through());
    IdSet found = index.dead().mayHaveAHorizonAfter(after, gone);
    replica.reclaimed().unfolded().stream()
        .filter(set -> set.horizon() > after)
        .forEach(set -> found.addAll(set.membersAmong(gone)));
    return found;
  }

  private Found findMembers(FindMembers request) {
    replica.awaitPosition(request.position());
    return new Found(
        replica
            .reclaimed()
            .openSet(request.sweep())
            .map(set -> set.membersAmong(request.ids()))
            .orElseGet(IdSet::new));
  }
}
