package winnow.collector.judge;

import winnow.model.log.JudgeRecord;

/**
 * The latest unbroken run of commits, judged by this copy, that neither detached many objects nor
 * used an old orphan. They give the status nothing to list.
 */
public final class OrdinaryCommits {
  private final long largeObjects;
  private long after;
  private long through;

  OrdinaryCommits(long largeObjects) {
    this.largeObjects = largeObjects;
  }

  /** Takes a verdict that has counted, on the commits after {@code judged}. */
  void note(long judged, JudgeRecord.Verdict verdict, boolean orphansInUse) {
    if (!orphansInUse && verdict.sizes().stream().allMatch(it -> it.objects() < largeObjects)) {
      after = judged == through ? after : judged;
      through = verdict.result().through();
    }
  }

  /** Whether it has all the commits after one TID and through another. */
  public boolean include(long afterTid, long throughTid) {
    return afterTid == throughTid || (after <= afterTid && throughTid <= through);
  }
}
