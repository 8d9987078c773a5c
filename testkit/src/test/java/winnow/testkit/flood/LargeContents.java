package winnow.testkit.flood;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.client.WinnowClient;
import winnow.model.message.Api;
import winnow.testkit.Time;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.PrepareRequest;
import winnow.v1.StageRequest;
import winnow.v1.Write;

/** Stores what makes each call as dear as nodes of 256 MiB allow. See docs/reference/limits.md. */
final class LargeContents {
  /** With 200 bytes for each, they nearly fill a commit. */
  static final int COMMIT_WRITES = 22_000;

  static final int PART_WRITES = 14_000;

  /** The wide lists name only so many of the first objects. */
  static final int LISTED = 5_000;

  private static final int JOB_WRITES = 300_000;
  private static final int LARGEST_BYTES = 4 << 20;
  private static final int LARGEST_OBJECTS = 8;

  /** Rewritten by a transaction in parts, in which each dropped {@link #hub}'s forerunner. */
  final List<Long> many;

  final long hub;
  final long beforeJob;
  final long job;

  /** Their bodies nearly fill a read. */
  final List<Long> largest;

  /** More of them than a store keeps in memory. Each lists {@link #many} at random. */
  final List<Long> wide;

  /** Orphans, each of which its own parent dropped in the commit {@link #detach}. */
  final List<Long> orphans;

  final long detach;

  /** Its versions have more metadata than a page of them holds. */
  final long noted;

  final long bystander;
  private final WinnowClient client;
  private final Random random = new Random(1);

  LargeContents(WinnowClient client) {
    this.client = client;
    many = newIds(JOB_WRITES);
    largest = newIds(LARGEST_OBJECTS);
    wide = newIds(LARGEST_OBJECTS);
    orphans = newIds(COMMIT_WRITES);
    hub = client.newId();
    noted = client.newId();
    bystander = client.newId();
    long holder = client.newId();
    long formerHub = client.newId();
    commit(
        List.of(
            write(hub, 0),
            write(formerHub, 0),
            write(noted, 0),
            write(bystander, 0),
            write(holder, 0)));
    link(List.of(hub, formerHub, noted, bystander, holder));

    long folder = client.newId();
    beforeJob =
        commitInParts(
            Stream.concat(
                    many.stream().map(id -> write(id, 0, formerHub)),
                    Stream.of(
                        write(folder, 0).toBuilder().addAllRefs(many).build(),
                        write(holder, client.read(holder).getVersion(), folder)))
                .toList());
    job = commitInParts(many.stream().map(id -> write(id, beforeJob, hub)).toList());
    largest.forEach(
        id -> commit(List.of(write(id, 0).toBuilder().setData(noise(LARGEST_BYTES)).build())));
    wide.forEach(id -> commit(List.of(wideList(id))));
    link(largest);
    link(wide);
    detach = detachOrphans();
    for (int i = 0; i <= Api.LISTED_METADATA_BYTES / Api.MAX_METADATA_BYTES; i++) {
      client.commit(
          CommitRequest.newBuilder()
              .addWrites(write(noted, client.read(noted).getVersion()))
              .setMetadata(noise(Api.MAX_METADATA_BYTES))
              .build());
    }
    Time.await(
        Time.PROMISE,
        () -> "the detach is not judged",
        () -> client.status().getJudgedTid() >= detach);
  }

  List<Long> newIds(int count) {
    long first = client.allocate(count);
    return LongStream.range(first, first + count).boxed().toList();
  }

  static Write write(long id, long version, long... refs) {
    return Write.newBuilder()
        .setId(id)
        .setVersion(version)
        .addAllRefs(LongStream.of(refs).boxed().toList())
        .build();
  }

  private long detachOrphans() {
    List<Long> parents = newIds(COMMIT_WRITES);
    commit(orphans.stream().map(id -> write(id, 0)).toList());
    long made =
        commit(
            IntStream.range(0, COMMIT_WRITES)
                .mapToObj(i -> write(parents.get(i), 0, orphans.get(i)))
                .toList());
    link(parents);
    client.operator().setSweepLimit(COMMIT_WRITES / 2);
    return commit(parents.stream().map(id -> write(id, made)).toList());
  }

  private Write wideList(long id) {
    return write(
        id, 0, random.ints(LARGEST_BYTES / Long.BYTES, 0, LISTED).mapToLong(many::get).toArray());
  }

  /** Under a new folder of the root. */
  private void link(List<Long> ids) {
    long folder = client.newId();
    client.commit(
        CommitRequest.newBuilder()
            .addWrites(Write.newBuilder().setId(folder).addAllRefs(ids))
            .addEdits(Edit.newBuilder().setId(0).addAdd(folder))
            .build());
  }

  private long commit(List<Write> writes) {
    return client.commit(CommitRequest.newBuilder().addAllWrites(writes).build());
  }

  private long commitInParts(List<Write> writes) {
    String requestId = client.newDatedRequestId();
    List<Long> parts = new ArrayList<>();
    for (List<Write> some : Lists.partition(writes, PART_WRITES / 2)) {
      var part = StageRequest.newBuilder().setRequestId(requestId).setLeaseMs(Api.MAX_LEASE_MS);
      parts.add(client.stage(part.addAllWrites(some).build()).getPart());
    }
    var whole = PrepareRequest.newBuilder().setRequestId(requestId).setLeaseMs(Api.MAX_LEASE_MS);
    client.prepare(whole.addAllParts(parts).build());
    return client.finish(requestId);
  }

  private ByteString noise(int bytes) {
    byte[] noise = new byte[bytes];
    random.nextBytes(noise);
    return ByteString.copyFrom(noise);
  }
}
