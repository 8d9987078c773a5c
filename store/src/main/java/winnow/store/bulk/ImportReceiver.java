package winnow.store.bulk;

import java.util.Arrays;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.replica.Replica;
import winnow.replica.pacing.RowRoom;
import winnow.runtime.Gauge;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;
import winnow.store.Contents;
import winnow.store.Totals;
import winnow.store.objects.Body;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;

/**
 * Takes imported objects, which do not come through the log. The log's Base says how many each
 * partition got, and their digest. So a copy knows if it missed any, got other content, or has only
 * replayed the log from its start.
 */
public final class ImportReceiver {
  /** A sender goes on without a store that says this. */
  public static final String NO_ROOM = "the disk has no room for more of the import";

  private static final String UNSAVED_BYTES = "import_bytes_claimed";
  private static final int LINKS_AN_ANSWER = 65_536;

  private final Replica replica;
  private final Contents contents;
  private final Gauge unsaved;

  public ImportReceiver(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    unsaved = new Gauge(replica.counters(), UNSAVED_BYTES);
    replica.whenStopped(() -> unsaved.show(0));
  }

  public void begin(long tid, Notice.Loading loading) {
    contents.totals().loading = tid;
    contents.totals().importDigest = loading.digested() ? OptionalLong.of(0) : OptionalLong.empty();
  }

  /**
   * The only ids that are reclaimed meanwhile are those that the old database had reclaimed. They
   * may be billions, and none has an object here, so there is nothing to plan or purge.
   */
  public boolean isUnderWay() {
    return contents.totals().loading != 0;
  }

  public BulkCalls.Loaded load(BulkCalls.Load request) {
    long tid = request.tid();
    awaitTurn(tid);
    long bytes = request.items().bytes().length;
    claimRoom(bytes);
    // It replaces only the empty root, which no undo will want.
    contents.oldVersions().notePlain(tid);
    IdSet differing = new IdSet();
    contents.totals().importedTwice.ifPresent(differing::add);
    request
        .items()
        .forEach(
            item -> {
              if (!load(tid, item, request.lost().contains(item.id()))) {
                differing.add(item.id());
                contents.totals().importedTwice = OptionalLong.of(item.id());
              }
            });
    var answer = new BulkCalls.Loaded(loaded(), differing, digest());
    replica.awaitSaved();
    unsaved.add(-bytes);
    return answer;
  }

  /** The ledger keeps no room for an import. What stays free lets the node run and start. */
  private void claimRoom(long bytes) {
    long room = RowRoom.onDisk(replica.disk(), RowRoom.ampleBytes(replica.disk()));
    if (bytes > 0 && replica.counters().get(UNSAVED_BYTES).sum() + bytes > room) {
      throw new Unavailable(NO_ROOM + "; add space, and run it again");
    }
    unsaved.add(bytes);
  }

  /** False if the object was loaded before, with other content. */
  private boolean load(long tid, BulkCalls.Item item, boolean lost) {
    Header present = contents.headers().get(item.id());
    if (present != null && present.version() == tid) {
      return isSame(present, item, lost);
    }
    Write write =
        present == null
            ? Write.creating(item.id(), item.refs(), item.body())
            : Write.replacing(item.id(), present.refs(replica.rows()), item.refs(), item.body());
    long original = lost ? 0 : originalVersionOf(item, tid);
    if (lost) {
      contents.writeLost(tid, write);
    } else {
      contents.writeImported(tid, original, write);
    }
    Body body = Objects.requireNonNull(contents.headers().get(item.id())).body();
    contents.totals().digest(item.withOriginalVersion(original), tid, body);
    return true;
  }

  /** No row of cluster version 4 can hold one, and no object was written after its import. */
  private long originalVersionOf(BulkCalls.Item item, long tid) {
    boolean beganAtVersion5 = contents.totals().importDigest.isPresent();
    long given = item.originalVersion();
    return beganAtVersion5 && 0 < given && given < tid ? given : 0;
  }

  /** A restore that is run again may have found a body that it had lost, or the reverse. */
  private boolean isSame(Header present, BulkCalls.Item item, boolean lost) {
    Body body = present.body();
    return Arrays.equals(present.refs(replica.rows()), item.refs())
        && (lost || body.isImportedAsLost() || body.matches(item.body()));
  }

  /** It reads no body. */
  public BulkCalls.Links links(BulkCalls.GetLinks request) {
    awaitTurn(request.tid());
    if (loaded() != request.objects() || digest() != request.digest()) {
      throw new Unavailable("this copy does not hold all of the import");
    }
    contents.headers().flush();
    IdSet objects = new IdSet();
    IdSet referenced = new IdSet();
    long[] links = {0};
    long next =
        HeaderPage.walk(
            replica.rows(),
            request.from(),
            _ -> true,
            contents.tuning().reading().streamObjects(),
            header -> {
              if (header.version() == request.tid()) {
                long[] refs = header.refs(replica.rows());
                objects.add(header.id());
                LongStream.of(refs).forEach(referenced::add);
                links[0] += 1 + refs.length;
              }
              return links[0] < LINKS_AN_ANSWER;
            });
    return new BulkCalls.Links(objects, referenced, next);
  }

  /** In a fiber. */
  private void awaitTurn(long tid) {
    replica.awaitPosition(tid);
    replica.paceIdly();
    if (contents.totals().loading != tid) {
      throw new Unavailable("the import that began at " + tid + " is not under way");
    }
  }

  public boolean holdsAll(Notice.Base base) {
    return loaded() == base.objects()[replica.partition()]
        && (base.digests().length == 0 || digest() == base.digests()[replica.partition()]);
  }

  public void end(Notice.Base base) {
    contents.totals().idAfterImport = base.nextId();
    contents.totals().loading = 0;
    contents.totals().importedTwice = OptionalLong.empty();
    contents.totals().importDigest = OptionalLong.empty();
  }

  private long digest() {
    return contents.totals().importDigest.orElse(0);
  }

  /** The root is there from the start, and counts only once it has been replaced. */
  private long loaded() {
    Totals totals = contents.totals();
    Header root = contents.headers().get(Ids.ROOT);
    return totals.objects - (root != null && root.version() != totals.loading ? 1 : 0);
  }
}
