package winnow.collector.search;

import winnow.model.IdSet;

/**
 * Decides many referents of a dead set at once, where the living and the dead are tangled, as in a
 * history whose versions share most of their parts. A {@link Climb} ends at the first anchor, and
 * so takes one flood for each object. This goes up from all of them, notes the anchors, and comes
 * down from those. What it does not come to again is dead.
 */
final class Sift {
  private final Scout scout;
  private final Findings findings;

  /** What earlier runs have found to hang from an anchor. */
  private final IdSet kept = new IdSet();

  private boolean failed;

  Sift(Scout scout, Findings findings) {
    this.scout = scout;
    this.findings = findings;
  }

  /** Whether a run has failed, so that another would too. */
  boolean hasFailed() {
    return failed;
  }

  /**
   * In a fiber: adds the dead among and above these to the findings. Returns false if too much lies
   * above them, which is so where the living refer back to their parents.
   */
  boolean run(IdSet ids) {
    IdSet anchors = new IdSet();
    Flood up = new Flood(scout.below(findings.lowest), SearchCalls.Along.ANCESTORS, findings);
    Flood.Course course =
        reply -> {
          anchors.addAll(reply.aside());
          anchors.addAll(reply.next().and(kept));
          boolean goesOn =
              reply.halt() == SearchCalls.Halt.NONE
                  && up.rowsVisited() <= scout.limits().mostShared();
          return goesOn ? reply.next().without(findings.members).without(kept) : null;
        };
    failed = !up.run(ids.without(findings.members).without(kept), course);
    if (failed) {
      return false;
    }
    IdSet above = up.visited().without(findings.members);
    kept.addAll(new Descent(scout).within(above, anchors));
    IdSet dead = above.without(kept);
    scout.replica().counters().get("objects_sifted").add(above.size());
    findings.members.addAll(dead);
    findings.wide.addAll(dead);
    return true;
  }
}
