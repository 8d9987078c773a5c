package winnow.store;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.model.message.LaterWorkCalls;
import winnow.model.message.LaterWorkCalls.Likeness;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.store.Metering.Job;
import winnow.store.objects.Header;
import winnow.store.objects.OldRefs;
import winnow.store.repair.Bodies;

/** Tells which objects hold again what a commit left, as they do once later ones are undone. */
record VersionComparisons(Replica replica, Contents contents, Bodies bodies) {
  /** In a fiber. It holds the two versions of one object at a time. */
  LaterWorkCalls.Compared compare(LaterWorkCalls.Compare request) {
    replica.awaitPosition(request.need());
    new ObjectsAhead(replica, contents).objects(request.ids(), request.tid());
    List<Likeness> objects = new ArrayList<>();
    for (long id : request.ids()) {
      objects.add(contents.metering().run(MemoryUse.ANSWERS, () -> lookUp(id, request)));
      replica.loop().giveWay();
    }
    return new LaterWorkCalls.Compared(objects);
  }

  private Job<Likeness> lookUp(long id, LaterWorkCalls.Compare request) {
    Header now = replica.reclaimed().contains(id) ? null : contents.headers().get(id);
    Header then = now == null ? null : contents.at(id, request.tid());
    if (now == null
        || then == null
        || then.body().size() != now.body().size()
        || then.body().checksum() != now.body().checksum()
        || then.refCount(replica.rows()) != now.refCount(replica.rows())) {
      return Job.of(Likeness.NONE);
    }
    return new Job<>(
        2 * now.bytes(replica.rows()),
        () ->
            hadThisList(then, now.refs(replica.rows()), request.bodiesHoldIds())
                    && haveOneBody(then, now)
                ? new Likeness(then.version(), now.version())
                : Likeness.NONE);
  }

  /**
   * A wide list that is kept past its window may have lost the versions that it shared references
   * with. Then only its own can be compared, which is enough if the body decides the list.
   */
  private boolean hadThisList(Header then, long[] refs, boolean bodiesHoldIds) {
    Header.Replaced replaced = then.replaced();
    if (replaced == null || OldRefs.canRead(replaced)) {
      return Arrays.equals(then.refs(replica.rows()), refs);
    }
    return bodiesHoldIds
        && contents
            .oldVersions()
            .replacedAt(then.id(), replaced.at())
            .orElseThrow()
            .list()
            .agreesWith(refs);
  }

  private boolean haveOneBody(Header then, Header now) {
    byte[][] both = bodies.read(List.of(then, now));
    return Arrays.equals(both[0], both[1]);
  }
}
