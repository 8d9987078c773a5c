package winnow.testkit.chaos.check;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.testkit.chaos.record.Digest;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Sums;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Done;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * A record written by hand, with a window of 5 s. It opens with root → 1 → 2 → 3 at TID 10, and
 * with object 1 dropping object 2 at TID 20. Every body is one byte long.
 */
final class Story {
  static final long NEWEST = 0;
  static final CommitRequest DETACH = request("detach", write(1, 10));

  private final List<Entry> entries = new ArrayList<>();
  private long now;

  Story() {
    status(healthy(1));
    read(NEWEST, 1, present(0, 1));
    commit(request("create", write(0, 1, 1), write(1, 0, 2), write(2, 0, 3), write(3, 0)), 10);
    commit(DETACH, 20);
  }

  Story call(Message request, Message reply) {
    entries.add(new Entry.Call(0, now + 1, now += 1000, request, reply));
    return this;
  }

  Story done(Message control) {
    return call(control, Done.getDefaultInstance());
  }

  /** A read through the Java client that fails after so long, while others commit or do not. */
  Story javaClientGivesUp(int seconds, boolean othersCommit) {
    long sent = now;
    for (int i = 0; i < seconds; i++) {
      after(1);
      if (othersCommit) {
        commit(request("edit " + i, write(1, 20 + i)), 21 + i);
      }
    }
    var failure = Failure.newBuilder().setError(Failure.Error.UNAVAILABLE).build();
    entries.add(
        new Entry.Call(
            Entry.Call.JAVA_CLIENT, sent, now, ReadRequest.getDefaultInstance(), failure));
    return this;
  }

  Story note(Entry.Kind kind) {
    entries.add(new Entry.Note(++now, kind, "", ""));
    return this;
  }

  Story after(int seconds) {
    now += seconds * Entry.SECOND;
    return this;
  }

  Story commit(CommitRequest request, long tid) {
    return call(request, CommitReply.newBuilder().setTid(tid).build());
  }

  Story refuse(Message request, Failure.Error error, long... ids) {
    return call(request, Failure.newBuilder().setError(error).addAllIds(Longs.asList(ids)).build());
  }

  Story read(long at, long tid, StoredObject... objects) {
    return call(
        ReadRequest.newBuilder()
            .setAt(at)
            .addAllIds(Stream.of(objects).map(StoredObject::getId).toList())
            .build(),
        ReadReply.newBuilder().setTid(tid).addAllObjects(List.of(objects)).build());
  }

  Story status(StatusReply.Builder status) {
    return call(StatusRequest.getDefaultInstance(), status.build());
  }

  Story statusEachSecond(int seconds, StatusReply.Builder status) {
    IntStream.range(0, seconds).forEach(_ -> after(1).status(status));
    return this;
  }

  Story explain(long id, ExplainReply.Fate fate, long... path) {
    return call(
        ExplainRequest.newBuilder().setId(id).build(),
        ExplainReply.newBuilder().setId(id).setFate(fate).addAllPath(Longs.asList(path)).build());
  }

  /** Makes the last call begin so many calls earlier. */
  Story begunBefore(int calls) {
    var last = (Entry.Call) entries.removeLast();
    entries.add(
        new Entry.Call(
            0, last.sent() - 1000L * calls, last.received(), last.request(), last.reply()));
    return this;
  }

  Story preview(long top, long objects) {
    var subtree =
        PreviewReply.Subtree.newBuilder()
            .setTop(top)
            .setObjects(objects)
            .setTops(1)
            .setCounted(true);
    return call(
        PreviewRequest.getDefaultInstance(),
        PreviewReply.newBuilder().addSubtrees(subtree).build());
  }

  Story export(long tid, long nextId, StoredObject... objects) {
    var sums = new Sums();
    var reclaimed = new LongArrayList();
    for (StoredObject object : objects) {
      if (object.hasVersion()) {
        sums.add(
            object.getId(), Longs.toArray(object.getRefsList()), Digest.value(object.getData()));
      } else {
        reclaimed.addAll(List.of(object.getId(), 1L));
      }
    }
    long present = (long) objects.length - reclaimed.size() / 2;
    entries.add(
        new Entry.Export(now + 1, now += 1000, tid, nextId, present, reclaimed, sums.pairs()));
    return this;
  }

  /** Makes the last export what a backup restored. */
  Story asRestore(boolean newest) {
    entries.add(new Entry.Restored(newest, (Entry.Export) entries.removeLast()));
    return this;
  }

  /** Each commit is its TID, and then the ids that it wrote. */
  Story changes(long after, long tid, long[]... commits) {
    var reply = ChangesReply.newBuilder().setTid(tid);
    for (long[] commit : commits) {
      reply
          .addCommitsBuilder()
          .setTid(commit[0])
          .addAllWritten(Longs.asList(commit).subList(1, commit.length));
    }
    return call(ChangesRequest.newBuilder().setAfter(after).build(), reply.build());
  }

  Story audit(AuditReply.Builder audit) {
    return call(AuditRequest.getDefaultInstance(), audit.build());
  }

  /** Ends a story in which nothing more was committed. */
  Story end(long objectsReclaimed, StoredObject third) {
    return after(6)
        .audit(AuditReply.newBuilder().setReachable(2))
        .note(Entry.Kind.LAST_LOOK)
        .status(last(6, 6, 6).setObjectsReclaimed(objectsReclaimed))
        .read(NEWEST, 20, present(0, 10, 1), present(1, 20), reclaimed(2), third);
  }

  Verdict check() {
    return Checker.check(entries::forEach);
  }

  static StatusReply.Builder healthy(long tid) {
    return StatusReply.newBuilder()
        .setTid(tid)
        .setAnalysedTid(tid)
        .setGraceMs(5000)
        .setHealthy(true)
        .setPromiseKept(true);
  }

  /** A status after both orphans have gone, with the figures of all the stores together. */
  static StatusReply.Builder last(long objects, long bodyBytes, long diskBytes) {
    return healthy(20)
        .setObjectsReclaimed(2)
        .setBytesReclaimed(2)
        .setReachableObjects(2)
        .addNodes(
            StatusReply.Node.newBuilder()
                .setRole("store")
                .putCounters("store_objects", objects)
                .putCounters("store_live_bytes", bodyBytes)
                .putCounters("disk_used_bytes", diskBytes));
  }

  static CommitRequest request(String id, Write... writes) {
    return CommitRequest.newBuilder().setRequestId(id).addAllWrites(List.of(writes)).build();
  }

  static Write write(long id, long version, long... refs) {
    return Write.newBuilder()
        .setId(id)
        .setVersion(version)
        .addAllRefs(Longs.asList(refs))
        .setData(body("a"))
        .build();
  }

  static StoredObject present(long id, long version, long... refs) {
    return StoredObject.newBuilder()
        .setId(id)
        .setState(StoredObject.State.PRESENT)
        .setVersion(version)
        .addAllRefs(Longs.asList(refs))
        .setData(body("a"))
        .build();
  }

  static StoredObject reclaimed(long id) {
    return StoredObject.newBuilder().setId(id).setState(StoredObject.State.RECLAIMED).build();
  }

  static ByteString body(String text) {
    return Digest.of(ByteString.copyFromUtf8(text));
  }
}
