package winnow.testkit.chaos.check;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.FetchRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/** A fetch is checked as a read of all that it brought, and its referents against its bounds. */
record FetchCheck(ReadCheck reads, Verdict verdict) {
  private static final long DEFAULT_BYTES = 256 << 10;
  private static final long DEFAULT_LARGEST = 64 << 10;

  static ReadRequest.Builder asRead(FetchRequest request) {
    return ReadRequest.newBuilder().setAt(request.getAt()).addAllIds(request.getIdsList());
  }

  void fetched(Entry.Call call, FetchRequest request, ReadReply reply) {
    List<StoredObject> all = reply.getObjectsList();
    List<StoredObject> asked = all.subList(0, Math.min(request.getIdsCount(), all.size()));
    List<StoredObject> referents = all.subList(asked.size(), all.size());
    ReadRequest.Builder read = asRead(request);
    referents.forEach(referent -> read.addIds(referent.getId()));
    reads.read(call, read.build(), reply, false);
    if (!referents.isEmpty()) {
      verdict.test(
          Promise.REFERENTS_AS_ASKED,
          areReached(request, asked, referents) && fit(request, referents),
          () ->
              "at %s {%s} brought the objects %s"
                  .formatted(Verdict.time(call.received()), request, read.getIdsList()));
    }
  }

  private static boolean areReached(
      FetchRequest request, List<StoredObject> asked, List<StoredObject> referents) {
    Set<Long> unwanted = new HashSet<>(request.getSkipList());
    unwanted.addAll(request.getIdsList());
    Set<Long> reached = new HashSet<>();
    asked.forEach(object -> reached.addAll(object.getRefsList()));
    for (StoredObject referent : referents) {
      if (!reached.contains(referent.getId()) || !unwanted.add(referent.getId())) {
        return false;
      }
      reached.addAll(referent.getRefsList());
    }
    return true;
  }

  private static boolean fit(FetchRequest request, List<StoredObject> referents) {
    long largest =
        request.getLargestReferent() == 0 ? DEFAULT_LARGEST : request.getLargestReferent();
    long left = request.getReferentBytes() == 0 ? DEFAULT_BYTES : request.getReferentBytes();
    for (StoredObject referent : referents) {
      if (referent.getState() != StoredObject.State.PRESENT) {
        return false;
      }
      long bytes =
          Digest.bodyLength(Digest.value(referent.getData())) + 8L * referent.getRefsCount();
      if (bytes > Math.min(largest, left)) {
        return false;
      }
      left -= bytes;
    }
    return referents.size() <= request.getReferents();
  }
}
