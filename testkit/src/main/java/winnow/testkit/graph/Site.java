package winnow.testkit.graph;

import java.util.ArrayList;
import java.util.List;
import winnow.testkit.TestCluster;
import winnow.testkit.Time;
import winnow.testkit.Violation;
import winnow.v1.AuditReply;
import winnow.v1.StatusReply;

/** The whole model of a run: one object under the root, and all that the run hangs from it. */
public final class Site {
  private final Session session;
  private final StatusReply before;
  private final boolean alone;
  private final Known top;
  private final List<Known> holders = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();

  public Site(Session session) {
    this(session, List.of());
  }

  /** A site that takes over the holders of what was just imported. */
  Site(Session session, List<Known> imported) {
    this.session = session;
    this.before = session.client().status();
    this.alone = !imported.isEmpty() || TestCluster.isUnused(session.client());
    holders.addAll(imported);
    this.top = session.attach();
  }

  public long id() {
    return top.id();
  }

  /** Whether the database holds nothing but this site. */
  public boolean isAlone() {
    return alone;
  }

  /** New empty objects that stay live, for the caller to write. */
  public List<Known> holders(int count) {
    List<Known> added = session.fresh(count);
    holders.addAll(added);
    Edit edit = session.edit().write(top, Known.ids(holders));
    added.forEach(edit::write);
    edit.commit();
    return added;
  }

  public Known holder() {
    return holders(1).getFirst();
  }

  public <P extends Part> P add(P part) {
    parts.add(part);
    return part;
  }

  /**
   * Once all writing has stopped, waits for the garbage to go and reads every object. Counts must
   * be exact unless the database was in use before the run, when others' objects count too.
   */
  public Census check() {
    var own = new ArrayList<>(holders);
    own.add(top);
    Census census = parts.stream().map(Part::census).reduce(Census.ofLive(own), Census::plus);
    Time.await(
        session.window().plus(Time.PROMISE),
        () -> "%d of %d orphans are reclaimed".formatted(reclaimed(), census.dead()),
        () -> reclaimed() >= census.dead());
    session.expectLive(own);
    parts.forEach(Part::check);
    agree("objectsReclaimed", reclaimed(), census.dead());
    long bytes = session.client().status().getBytesReclaimed() - before.getBytesReclaimed();
    agree("bytesReclaimed", bytes, census.deadBytes());
    if (alone) {
      Time.await(
          Time.PROMISE,
          () ->
              "reachableObjects is %d, but the model has %d".formatted(judged(), census.live() + 1),
          () -> judged() == census.live() + 1);
    }
    return census;
  }

  /** Runs the cluster's own audit, which must be clean and reach what the model holds live. */
  public void audit(Census census) {
    AuditReply audit = session.client().operator().audit();
    if (audit.getMissedOrphans()
            + audit.getDanglingReferences()
            + audit.getIndexMismatches()
            + audit.getReplicaMismatches()
        > 0) {
      throw new Violation("the audit is not clean: " + audit);
    }
    agree("the audit's count of reachable objects", audit.getReachable(), census.live() + 1);
  }

  /** The objects that the cluster has reclaimed since this site was made. */
  public long reclaimed() {
    return session.client().status().getObjectsReclaimed() - before.getObjectsReclaimed();
  }

  private long judged() {
    return session.client().status().getReachableObjects();
  }

  private void agree(String what, long reported, long expected) {
    if (reported < expected || (alone && reported > expected)) {
      throw new Violation("%s is %d, but the model has %d".formatted(what, reported, expected));
    }
  }
}
