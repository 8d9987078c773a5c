package winnow.store.bulk;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Request;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.replica.ReplicaKind;
import winnow.runtime.Keys;
import winnow.runtime.Promise;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;
import winnow.store.BulkCalls;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.Metering;
import winnow.store.ObjectsAhead;
import winnow.store.freeing.Purge;
import winnow.store.objects.Body;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.OldVersions;

/**
 * Fills a new copy with the objects from before its start, while the log brings all later ones.
 *
 * <p>Peers leave out what has died since, so an answer is taken only once this copy is as far in
 * the log as its sender was. The copy has then seen every death that the sender knew of, and checks
 * for later ones itself. How far each stripe has got is saved with what it brought, so a restart
 * goes on from there. At the end every body is read back from the disk, and repaired like any if it
 * is damaged.
 *
 * <p>A copy that has only fallen behind the log catches up in the same way, and asks just for what
 * was written since its old position. If that takes long, {@link #eraseEarly} runs beside it.
 */
public final class ReplicaBackfill {
  private static final int STRIPES = 4;
  private static final long CALL_TIMEOUT_MS = 20_000;
  static final long RETRY_MS = 200;
  private static final byte[] FIRST = Keys.of(Kinds.HEADERS, 0);

  private final Replica replica;
  private final Replica.Filling filling;
  private final Contents contents;
  private final Purge purge;
  private final UnknownLists unknownLists;

  /** Whether every header from before the absence is known to be its object's newest. */
  private boolean hasNoOutdatedHeaders;

  private boolean hasFoundAllDeaths;

  /** It must be made before any of the log is applied. */
  public ReplicaBackfill(
      Replica replica,
      Replica.Filling filling,
      Contents contents,
      Purge purge,
      UnknownLists unknownLists) {
    this.unknownLists = unknownLists;
    this.replica = replica;
    this.filling = filling;
    this.contents = contents;
    this.purge = purge;
    if (isCatchingUp()) {
      contents.superseded().doubt(this::mayBeOutdated);
      contents.deaths().comeFrom(nowMs -> hasFoundAllDeaths ? nowMs : filling.sinceMs());
    }
  }

  /** In a fiber: returns once the copy is whole. */
  public void run() {
    filling.awaitTurn();
    Promise.awaitAll(
        IntStream.range(0, STRIPES)
            .mapToObj(i -> replica.loop().fork(() -> fill(new BulkCalls.Stripe(i, STRIPES))))
            .toList());
    unknownLists.mendAll(filling, this::askForLists);
    if (isCatchingUp()) {
      purgeMissedReclaims();
      freeSuperseded();
    } else {
      replica.awaitSaved();
      replica.loop().awaitOffloaded(this::dropFromPageCache);
      contents.damage().checkNewCopy();
    }
    contents.superseded().doubt(_ -> false);
    IntStream.range(0, STRIPES).forEach(stripe -> replica.rows().delete(key(stripe)));
    filling.finish();
  }

  /**
   * In a fiber, beside {@link #run}: finds all that died in the missed stretch, without fetching a
   * body. That costs a peer another pass over its headers, so it waits until erasure is urgent.
   */
  public void eraseEarly(Runnable startErasing) {
    filling.awaitErasure();
    if (hasFoundAllDeaths) {
      return;
    }
    purgeMissedReclaims();
    startErasing.run();
    for (byte[] from = FIRST; from.length > 0 && !hasFoundAllDeaths; ) {
      try {
        filling.awaitRoom();
        from =
            from[0] == Kinds.HEADERS
                ? dropOutdatedHeaders(Keys.number(from, 0))
                : takeNext(BulkCalls.Stripe.ALL, from, filling.since());
      } catch (Unavailable e) {
        replica.loop().sleep(RETRY_MS);
      }
    }
    freeSuperseded();
  }

  /** Their objects are then missing until they are fetched, as in a new copy. */
  private byte[] dropOutdatedHeaders(long from) {
    BulkCalls.Changed answer =
        ask(new BulkCalls.GetChanged(replica.partition(), filling.start(), filling.since(), from));
    catchUpWith(answer.position());
    while (!answer.ids().isEmpty()) {
      answer.ids().take(contents.tuning().purging().pagesASlice()).forEach(this::dropIfOutdated);
      replica.paceBriefly(0);
    }
    hasNoOutdatedHeaders = answer.next() < 0;
    return keyAfterHeaders(answer.next());
  }

  private void dropIfOutdated(long id) {
    Header own = contents.headers().get(id);
    if (own != null && own.version() <= filling.since() && !replica.reclaimed().contains(id)) {
      contents.superseded().add(own);
      contents.headers().remove(id);
      contents.totals().objects--;
    }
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
        from =
            peers.ask(new BulkCalls.GetOldVersions(partition, at, 0, at, all, from, false)).next();
      }
      return true;
    } catch (Unavailable e) {
      return false;
    }
  }

  public boolean isCatchingUp() {
    return filling.since() > 0;
  }

  /** Once its stripe has all the newest versions, an old header is known to be one of them. */
  private boolean mayBeOutdated(Header header) {
    byte[] next = next(BulkCalls.Stripe.of(header.id(), STRIPES));
    return !hasNoOutdatedHeaders
        && header.version() <= filling.since()
        && next.length > 0
        && next[0] == Kinds.HEADERS;
  }

  private byte[] next(BulkCalls.Stripe stripe) {
    return Objects.requireNonNullElse(replica.rows().get(key(stripe.number())), FIRST);
  }

  private void purgeMissedReclaims() {
    for (IdSet ids = filling.takeMissedReclaims();
        !ids.isEmpty();
        ids = filling.takeMissedReclaims()) {
      purge.addMissed(ids, filling.sinceMs());
      filling.awaitRoom();
    }
  }

  private void freeSuperseded() {
    while (contents.superseded().freeSome(filling.sinceMs())) {
      filling.awaitRoom();
    }
    hasFoundAllDeaths = true;
  }

  private void dropFromPageCache() {
    replica.disk().dropFromPageCache(replica.filesFolder());
    replica.disk().dropFromPageCache(replica.rowsFolder());
  }

  /** Its row holds the key of the header or old version that comes next, and at the end nothing. */
  private boolean fill(BulkCalls.Stripe stripe) {
    for (byte[] from = next(stripe); from.length > 0; ) {
      byte[] start = from;
      from =
          Retries.untilAnswered(
              replica.loop(), RETRY_MS, () -> takeNext(stripe, start, filling.start()));
      replica.rows().put(key(stripe.number()), from);
    }
    return true;
  }

  /**
   * A large object comes alone, and only once this node has the memory for it.
   *
   * @param through leaves out the old versions that were written after this TID
   */
  private byte[] takeNext(BulkCalls.Stripe stripe, byte[] from, long through) {
    byte[] next = take(stripe, from, through, true);
    return Arrays.equals(next, from)
        ? replica.withMemory(
            MemoryUse.BACKGROUND,
            (long) Metering.COPIES * Api.MAX_COMMIT_BYTES,
            () -> take(stripe, from, through, false))
        : next;
  }

  private byte[] take(BulkCalls.Stripe stripe, byte[] from, long through, boolean onlySmall) {
    filling.awaitRoom();
    return from[0] == Kinds.HEADERS
        ? takeObjects(stripe, Keys.number(from, 0), onlySmall)
        : takeOldVersions(stripe, from, through, onlySmall);
  }

  /** A version that the log has replaced meanwhile comes again among the old ones. */
  private byte[] takeObjects(BulkCalls.Stripe stripe, long from, boolean onlySmall) {
    BulkCalls.Objects answer =
        ask(
            new BulkCalls.GetObjects(
                replica.partition(),
                filling.since(),
                filling.start(),
                stripe,
                from,
                false,
                onlySmall));
    catchUpWith(answer.position());
    new ObjectsAhead(replica, contents).headers(oneOfEachPage(answer.versions()), Long.MAX_VALUE);
    long bytes = 0;
    for (BulkCalls.Version version : answer.versions()) {
      BulkCalls.Item item = version.item();
      bytes += item.bytes();
      Header had = contents.headers().get(item.id());
      if (!replica.reclaimed().contains(item.id())
          && (had == null || had.version() < version.version())) {
        Body body = append(item.id(), version.version(), item.body(), version.checksum());
        contents
            .headers()
            .write(item.id(), version.version(), item.originalVersion(), body, item.refs());
        contents.totals().digest(item, version.version(), body);
        if (had == null) {
          contents.totals().objects++;
        } else {
          contents.superseded().add(had);
        }
      }
    }
    filling.took(bytes);
    return keyAfterHeaders(answer.next());
  }

  private static long[] oneOfEachPage(List<BulkCalls.Version> ascending) {
    LongArrayList ids = new LongArrayList();
    for (BulkCalls.Version version : ascending) {
      long id = version.item().id();
      if (ids.isEmpty() || HeaderPage.numberOf(ids.topLong()) != HeaderPage.numberOf(id)) {
        ids.add(id);
      }
    }
    return ids.toLongArray();
  }

  private static byte[] keyAfterHeaders(long nextId) {
    return nextId < 0 ? Keys.of(Kinds.OLD_VERSIONS, 0, 0) : Keys.of(Kinds.HEADERS, nextId);
  }

  /** The peer must know of every write that made this copy pass over a version. */
  private byte[] takeOldVersions(
      BulkCalls.Stripe stripe, byte[] from, long through, boolean onlySmall) {
    long need = replica.position();
    BulkCalls.OldVersions answer =
        ask(
            new BulkCalls.GetOldVersions(
                replica.partition(), need, filling.since(), through, stripe, from, onlySmall));
    catchUpWith(answer.position());
    OldVersions kept = contents.oldVersions();
    long bytes = 0;
    for (BulkCalls.OldVersion old : answer.versions()) {
      bytes += new BulkCalls.Item(old.id(), old.refs().own(), old.body()).bytes();
      if (replica.time().mayWantReplacedAt(old.replacedAt())
          && !replica.reclaimed().contains(old.id())
          && !kept.has(old.id(), old.replacedAt())) {
        bodyOf(old)
            .map(body -> new Header(old.id(), old.version(), old.originalVersion(), body, null))
            .map(
                header ->
                    new OldVersions.Listed(header, old.replacedAt(), old.refs(), old.isPlain()))
            .ifPresent(version -> kept.keepCopied(version, old.endedMs()));
      }
    }
    filling.took(bytes);
    return answer.next();
  }

  /** Empty if this copy had the version, and has pruned it sooner than its peer. */
  private Optional<Body> bodyOf(BulkCalls.OldVersion old) {
    return old.version() > filling.since()
        ? Optional.of(append(old.id(), old.version(), old.body(), old.checksum()))
        : contents.superseded().take(old.id(), old.version());
  }

  private ListSource.Lists askForLists(ListSource.GetLists request) {
    ListSource.Lists answer = ask(request);
    catchUpWith(answer.position());
    return answer;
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

  /**
   * The body keeps the checksum that it was committed with. No check of all bodies follows a
   * catching up, so one that came damaged is noted now.
   */
  private Body append(long id, long version, byte[] bytes, int checksum) {
    Body stored = contents.segments().append(bytes);
    Body body = new Body(stored.address(), stored.size(), checksum);
    if (isCatchingUp() && !body.matches(bytes)) {
      contents.damage().add(new Header(id, version, body, null));
    }
    return body;
  }

  private static byte[] key(int stripe) {
    return Keys.of(Kinds.TO_FILL, stripe);
  }
}
