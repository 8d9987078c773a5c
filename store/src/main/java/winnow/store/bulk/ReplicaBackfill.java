package winnow.store.bulk;

import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Request;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.runtime.Keys;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.Metering;
import winnow.store.objects.Body;
import winnow.store.objects.Header;
import winnow.store.objects.OldVersions;

/**
 * Fills a new copy with the objects from before its start, while the log brings all later ones.
 *
 * <p>Peers leave out what has died since, so an answer is taken only once this copy is as far in
 * the log as its sender was. The copy has then seen every death that the sender knew of, and checks
 * for later ones itself. How far each stripe has got is saved with what it brought, so a restart
 * goes on from there. At the end every body is read back from the disk, and repaired like any if it
 * is damaged.
 */
public final class ReplicaBackfill {
  private static final int STRIPES = 4;
  private static final long CALL_TIMEOUT_MS = 20_000;
  private static final long RETRY_MS = 200;
  private static final byte[] FIRST = Keys.of(Kinds.HEADERS, 0);

  private final Replica replica;
  private final Replica.Filling filling;
  private final Contents contents;

  public ReplicaBackfill(Replica replica, Replica.Filling filling, Contents contents) {
    this.replica = replica;
    this.filling = filling;
    this.contents = contents;
  }

  /** In a fiber: returns once the copy is whole. */
  public void run() {
    Promise.awaitAll(
        IntStream.range(0, STRIPES)
            .mapToObj(i -> replica.loop().fork(() -> fill(new BulkCalls.Stripe(i, STRIPES))))
            .toList());
    replica.awaitSaved();
    replica.loop().awaitOffloaded(this::dropFromPageCache);
    contents.damage().checkNewCopy();
    IntStream.range(0, STRIPES).forEach(stripe -> replica.rows().delete(key(stripe)));
    filling.finish();
  }

  /**
   * In a fiber: asks for all that {@link #run} would, and keeps nothing. False if some is not had.
   */
  public static boolean rehearse(ReplicaKind.Source peers, int partition, long at) {
    var all = BulkCalls.Stripe.ALL;
    try {
      for (long from = 0; from >= 0; ) {
        from =
            peers.ask(new BulkCalls.GetObjects(partition, 0, at, all, from, false, false)).next();
      }
      for (byte[] from = Keys.of(Kinds.OLD_VERSIONS, 0, 0); from.length > 0; ) {
        from = peers.ask(new BulkCalls.GetOldVersions(partition, at, at, all, from, false)).next();
      }
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  private void dropFromPageCache() {
    replica.disk().dropFromPageCache(replica.filesFolder());
    replica.disk().dropFromPageCache(replica.rowsFolder());
  }

  /** Its row holds the key of the header or old version that comes next, and at the end nothing. */
  private boolean fill(BulkCalls.Stripe stripe) {
    byte[] saved = replica.rows().get(key(stripe.number()));
    for (byte[] from = saved == null ? FIRST : saved; from.length > 0; ) {
      try {
        from = takeNext(stripe, from);
        replica.rows().put(key(stripe.number()), from);
      } catch (Unavailable e) {
        replica.loop().sleep(RETRY_MS);
      }
    }
    return true;
  }

  /** A large object comes alone, and only once this node has the memory for it. */
  private byte[] takeNext(BulkCalls.Stripe stripe, byte[] from) {
    byte[] next = take(stripe, from, true);
    return Arrays.equals(next, from)
        ? replica.withMemory(
            MemoryUse.BACKGROUND,
            (long) Metering.COPIES * Api.MAX_COMMIT_BYTES,
            () -> take(stripe, from, false))
        : next;
  }

  private byte[] take(BulkCalls.Stripe stripe, byte[] from, boolean onlySmall) {
    filling.awaitRoom();
    return from[0] == Kinds.HEADERS
        ? takeObjects(stripe, Keys.number(from, 0), onlySmall)
        : takeOldVersions(stripe, from, onlySmall);
  }

  /** A version that the log has replaced meanwhile comes again among the old ones. */
  private byte[] takeObjects(BulkCalls.Stripe stripe, long from, boolean onlySmall) {
    BulkCalls.Objects answer =
        ask(
            new BulkCalls.GetObjects(
                replica.partition(), 0, filling.start(), stripe, from, false, onlySmall));
    catchUpWith(answer.position());
    long bytes = 0;
    for (BulkCalls.Version version : answer.versions()) {
      BulkCalls.Item item = version.item();
      bytes += item.bytes();
      if (!replica.reclaimed().contains(item.id()) && contents.headers().get(item.id()) == null) {
        Body body = append(item.body(), version.checksum());
        contents.headers().write(item.id(), version.version(), body, item.refs());
        contents.totals().objects++;
      }
    }
    filling.took(bytes);
    return answer.next() < 0
        ? Keys.of(Kinds.OLD_VERSIONS, 0, 0)
        : Keys.of(Kinds.HEADERS, answer.next());
  }

  /** The peer must know of every write that made this copy pass over a version. */
  private byte[] takeOldVersions(BulkCalls.Stripe stripe, byte[] from, boolean onlySmall) {
    long need = replica.position();
    BulkCalls.OldVersions answer =
        ask(
            new BulkCalls.GetOldVersions(
                replica.partition(), need, filling.start(), stripe, from, onlySmall));
    catchUpWith(answer.position());
    OldVersions kept = contents.oldVersions();
    long bytes = 0;
    for (BulkCalls.OldVersion old : answer.versions()) {
      bytes += new BulkCalls.Item(old.id(), old.refs().middle(), old.body()).bytes();
      if (replica.time().mayWantReplacedAt(old.replacedAt())
          && !replica.reclaimed().contains(old.id())
          && !kept.has(old.id(), old.replacedAt())) {
        Body body = append(old.body(), old.checksum());
        var header = new Header(old.id(), old.version(), body, null);
        kept.keepCopied(
            new OldVersions.Listed(header, old.replacedAt(), old.refs(), old.dropped()));
      }
    }
    filling.took(bytes);
    return answer.next();
  }

  private <R> R ask(Request<R> request) {
    return replica.cluster().askCopy(Role.STORE, request, CALL_TIMEOUT_MS);
  }

  private void catchUpWith(Position position) {
    replica.awaitPosition(position.tid());
    if (replica.cluster().topology().contradicts(position)) {
      throw new Unavailable("that answer came from a history that was given up");
    }
  }

  /** The body keeps the checksum that it was committed with. */
  private Body append(byte[] bytes, int checksum) {
    Body stored = contents.segments().append(bytes);
    return new Body(stored.address(), stored.size(), checksum);
  }

  private static byte[] key(int stripe) {
    return Keys.of(Kinds.TO_FILL, stripe);
  }
}
