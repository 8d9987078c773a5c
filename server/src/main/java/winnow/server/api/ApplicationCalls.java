package winnow.server.api;

import static winnow.gateway.RequestChecks.inRange;

import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import com.linecorp.armeria.common.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.RequestChecks;
import winnow.model.HistoryId;
import winnow.model.message.Api;
import winnow.model.message.IndexCalls;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.runtime.Heap;
import winnow.v1.AbortReply;
import winnow.v1.AbortRequest;
import winnow.v1.Check;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Done;
import winnow.v1.Edit;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.FetchRequest;
import winnow.v1.FinishRequest;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.StatusReply;
import winnow.v1.StoredObject;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/** Translates the calls of the service {@code Winnow} for the database, which checks content. */
final class ApplicationCalls {
  private static final int DEFAULT_REFERRERS = 1_000;
  private static final int DEFAULT_REFERENT_BYTES = 256 << 10;
  private static final int DEFAULT_LARGEST_REFERENT = 64 << 10;

  private final Lanes lanes;
  private final Bulk bulk;
  private final LargeCommits largeCommits;
  private final ReadMemory readMemory = new ReadMemory(Heap.ofThisJvm().bytes(), System::nanoTime);

  /** Apart from the reads', which must not wait behind calls to a collector that is down. */
  private final ReadMemory referrersMemory =
      new ReadMemory(Heap.ofThisJvm().part(4), System::nanoTime);

  ApplicationCalls(Lanes lanes, Bulk bulk) {
    this.lanes = lanes;
    this.bulk = bulk;
    largeCommits = new LargeCommits(Heap.ofThisJvm().bytes(), lanes);
  }

  List<Call> calls() {
    return List.of(
        Call.of(WinnowGrpc.getIdsMethod(), this::ids),
        Call.holding(
            WinnowGrpc.getReadMethod(), (request, exchange) -> read(request, exchange::encode)),
        Call.holding(
            WinnowGrpc.getVersionsMethod(),
            (request, exchange) -> read(request, false, exchange::encode)),
        Call.holding(WinnowGrpc.getFetchMethod(), this::fetch),
        Call.of(WinnowGrpc.getCommitMethod(), this::commit),
        Call.holding(WinnowGrpc.getPrepareMethod(), this::prepare),
        Call.of(WinnowGrpc.getStageMethod(), this::stage),
        Call.of(WinnowGrpc.getFinishMethod(), this::finish),
        Call.of(WinnowGrpc.getAbortMethod(), this::abort),
        Call.holding(WinnowGrpc.getReferrersMethod(), this::referrers),
        Call.of(WinnowGrpc.getExplainMethod(), this::explain),
        Call.of(
            WinnowGrpc.getDeclareMethod(),
            request ->
                lanes.run(
                    database ->
                        Done.newBuilder()
                            .setTid(database.declare(request.getBodiesHoldIds()))
                            .build())),
        Call.holding(
            WinnowGrpc.getStatusMethod(),
            (_, exchange) ->
                lanes
                    .run(database -> database.named(database::status, Status::tid))
                    .thenCompose(
                        status ->
                            exchange.encode(
                                bytesOf(status.answer()),
                                () ->
                                    StatusReplies.of(status.answer()).toBuilder()
                                        .setHistory(status.history().text())
                                        .build()))));
  }

  CompletableFuture<StatusReply> status() {
    return lanes
        .run(Database::status)
        .thenCompose(status -> bulk.convert(bytesOf(status), () -> StatusReplies.of(status)));
  }

  private static long bytesOf(Status status) {
    return 1024L * status.nodes().size()
        + 256L
            * (status.holds().size() + status.sweeps().size() + status.prepared().oldest().size());
  }

  private CompletableFuture<IdsReply> ids(IdsRequest request) {
    return lanes
        .run(database -> database.allocate(Integer.toUnsignedLong(request.getCount())))
        .thenApply(
            first -> IdsReply.newBuilder().setFirst(first).setCount(request.getCount()).build());
  }

  /** The read counts against the gateway's memory until {@code encode} is done. */
  <T> CompletableFuture<T> read(
      ReadRequest request, Function<? super ReadReply, CompletableFuture<T>> encode) {
    return read(request, true, encode);
  }

  private <T> CompletableFuture<T> read(
      ReadRequest request,
      boolean whole,
      Function<? super ReadReply, CompletableFuture<T>> encode) {
    long[] ids = array(request.getIdsCount(), request::getIds);
    long at = request.getAt();
    HistoryId history = historyIn(request.getHistory());
    return readMemory.read(
        ids.length,
        maxBytes ->
            tryRead(
                database ->
                    whole
                        ? database.readWithin(ids, at, history, maxBytes)
                        : Optional.of(database.versions(ids, at, history)),
                encode));
  }

  private CompletableFuture<HttpResponse> fetch(FetchRequest request, Call.Exchange exchange) {
    var referents =
        new Api.Referents(
            Integer.toUnsignedLong(request.getReferents()),
            orDefault(request.getReferentBytes(), DEFAULT_REFERENT_BYTES),
            orDefault(request.getLargestReferent(), DEFAULT_LARGEST_REFERENT),
            array(request.getSkipCount(), request::getSkip));
    var fetch =
        new Api.Fetch(
            array(request.getIdsCount(), request::getIds),
            request.getAt(),
            historyIn(request.getHistory()),
            referents);
    RequestChecks.checkFetch(fetch);
    return readMemory.read(
        fetch.ids().length + (int) referents.objects(),
        referents.objects() == 0 ? 0 : referents.bytes(),
        maxBytes -> tryRead(database -> database.fetchWithin(fetch, maxBytes), exchange::encode));
  }

  /** It completes with nothing if the read gives nothing. */
  private <T> CompletableFuture<Optional<T>> tryRead(
      Function<Database, Optional<Api.Snapshot>> read,
      Function<? super ReadReply, CompletableFuture<T>> encode) {
    return lanes
        .run(
            database ->
                database.named(
                    () -> read.apply(database), found -> found.map(Api.Snapshot::tid).orElse(0L)))
        .thenCompose(
            found ->
                found.answer().isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : bulk.convert(
                            workToConvert(found.answer().get()),
                            () -> reply(found.answer().get(), found.history()))
                        .thenCompose(encode)
                        .thenApply(Optional::of));
  }

  /** For an unsigned field that may be left out. */
  static long orDefault(int given, long otherwise) {
    return given == 0 ? otherwise : Integer.toUnsignedLong(given);
  }

  CompletableFuture<CommitReply> commit(CommitRequest request) {
    return largeCommits.admit(request, () -> commitAdmitted(request));
  }

  private CompletableFuture<CommitReply> commitAdmitted(CommitRequest request) {
    Api.Transaction transaction = transactionOf(request);
    return lanes.run(database -> committed(database, () -> database.commit(transaction)));
  }

  private CompletableFuture<HttpResponse> prepare(PrepareRequest request, Call.Exchange exchange) {
    CommitRequest content =
        CommitRequest.newBuilder()
            .setRequestId(request.getRequestId())
            .addAllWrites(request.getWritesList())
            .addAllChecks(request.getChecksList())
            .addAllEdits(request.getEditsList())
            .setMetadata(request.getMetadata())
            .build();
    var lease =
        new Api.Lease(
            orDefault(request.getLeaseMs(), Api.DEFAULT_LEASE_MS), request.getKeepLocks());
    if (request.getPartsCount() > 0) {
      long[] parts = array(request.getPartsCount(), request::getParts);
      return largeCommits
          .admitWithParts(
              content,
              room -> {
                Api.Transaction own = transactionOf(content);
                return lanes.run(database -> database.prepare(own, parts, lease, room));
              })
          .thenCompose(vote -> reply(vote, "", exchange));
    }
    return largeCommits
        .admit(
            content,
            () -> {
              Api.Transaction transaction = transactionOf(content);
              return lanes.run(
                  database ->
                      database.named(
                          () -> database.prepare(transaction, lease), _ -> Long.MAX_VALUE));
            })
        .thenCompose(vote -> reply(vote.answer(), vote.history().text(), exchange));
  }

  private CompletableFuture<StageReply> stage(StageRequest request) {
    CommitRequest content =
        CommitRequest.newBuilder()
            .setRequestId(request.getRequestId())
            .addAllWrites(request.getWritesList())
            .addAllChecks(request.getChecksList())
            .build();
    long leaseMs = orDefault(request.getLeaseMs(), Api.DEFAULT_LEASE_MS);
    return largeCommits
        .admit(
            content,
            () -> {
              Api.Transaction part = transactionOf(content);
              return lanes.run(database -> database.stage(part, leaseMs));
            })
        .thenApply(
            staged ->
                StageReply.newBuilder()
                    .setPart(staged.part())
                    .setLeaseMs((int) staged.remainingMs())
                    .build());
  }

  private CompletableFuture<HttpResponse> reply(
      Api.Vote vote, String history, Call.Exchange exchange) {
    PrepareReply.Builder reply = PrepareReply.newBuilder();
    return switch (vote) {
      case Api.Prepared(long remainingMs) ->
          exchange.encode(reply.setLeaseMs((int) remainingMs).setHistory(history).build());
      case Api.Finished(long tid) -> exchange.encode(reply.setTid(tid).build());
      case Api.Conflicts(long[] ids) -> conflicts(ids, exchange);
    };
  }

  /** If the objects are too large for one read, the client is told only their ids. */
  private CompletableFuture<HttpResponse> conflicts(long[] ids, Call.Exchange exchange) {
    return read(
            ReadRequest.newBuilder().addAllIds(Longs.asList(ids)).build(),
            found ->
                exchange.encode(
                    PrepareReply.newBuilder().addAllConflicts(found.getObjectsList()).build()))
        .exceptionally(
            thrown -> {
              Rejection rejection = Rejection.of(thrown);
              throw rejection.failure().getError() == Failure.Error.TOO_LARGE
                  ? new Refusal(
                      Refusal.Code.CONFLICT,
                      "these objects have other versions, and are too large for one reply; read them again",
                      ids)
                  : rejection;
            });
  }

  private CompletableFuture<CommitReply> finish(FinishRequest request) {
    return lanes.run(
        database -> committed(database, () -> database.finish(request.getRequestId())));
  }

  private CompletableFuture<AbortReply> abort(AbortRequest request) {
    return lanes
        .run(database -> database.abort(request.getRequestId()))
        .thenApply(tid -> AbortReply.newBuilder().setTid(tid.orElse(0)).build());
  }

  private static Api.Transaction transactionOf(CommitRequest request) {
    List<Api.Put> puts = new ArrayList<>(request.getWritesCount());
    for (Write write : request.getWritesList()) {
      puts.add(
          new Api.Put(
              write.getId(),
              write.getVersion(),
              array(write.getRefsCount(), write::getRefs),
              write.getData().toByteArray()));
    }
    List<Api.Check> checks = new ArrayList<>(request.getChecksCount());
    for (Check check : request.getChecksList()) {
      checks.add(new Api.Check(check.getId(), check.getVersion()));
    }
    List<Api.Edit> edits = new ArrayList<>(request.getEditsCount());
    for (Edit edit : request.getEditsList()) {
      edits.add(
          new Api.Edit(
              edit.getId(),
              array(edit.getAddCount(), edit::getAdd),
              array(edit.getDropCount(), edit::getDrop)));
    }
    return new Api.Transaction(
        request.getRequestId(), puts, edits, checks, request.getMetadata().toByteArray());
  }

  /** In a fiber. {@code commit} gives a TID, and commits once however often it is called. */
  static CommitReply committed(Database database, Supplier<Long> commit) {
    Database.Named<Long> tid = database.named(commit, Long::longValue);
    return CommitReply.newBuilder().setTid(tid.answer()).setHistory(tid.history().text()).build();
  }

  static HistoryId historyIn(String text) {
    return HistoryId.parse(text)
        .orElseThrow(() -> Rejection.invalid("history must be the text that came with the TID"));
  }

  private CompletableFuture<HttpResponse> referrers(
      ReferrersRequest request, Call.Exchange exchange) {
    long id = request.getId();
    long limit =
        request.getLimit() == 0 ? DEFAULT_REFERRERS : Integer.toUnsignedLong(request.getLimit());
    // No object has the highest id, so stopping short of it loses nothing.
    long from =
        request.hasAfter()
            ? Math.min(inRange(request.getAfter(), "after"), Long.MAX_VALUE - 1) + 1
            : 0;
    return referrersMemory.reserve(
        Long.BYTES * Math.min(limit, Api.MAX_REFERRERS),
        () ->
            lanes
                .run(database -> database.referrers(id, from, limit))
                .thenCompose(
                    page ->
                        exchange.encode((long) Long.BYTES * page.ids().length, () -> reply(page))));
  }

  private CompletableFuture<ExplainReply> explain(ExplainRequest request) {
    long id = inRange(request.getId(), "id");
    return lanes.run(database -> new Explanations(database).explain(id));
  }

  private static ReferrersReply reply(IndexCalls.Referrers page) {
    ReferrersReply.Builder reply = ReferrersReply.newBuilder().setAnalysedTid(page.analysedTid());
    Arrays.stream(page.ids()).forEach(reply::addReferrers);
    return reply.build();
  }

  private static ReadReply reply(Api.Snapshot snapshot, HistoryId history) {
    ReadReply.Builder reply =
        ReadReply.newBuilder().setTid(snapshot.tid()).setHistory(history.text());
    for (StoreCalls.Stored stored : snapshot.objects()) {
      StoredObject.Builder object =
          StoredObject.newBuilder()
              .setId(stored.id())
              .setState(StoredObject.State.valueOf(stored.state().name()))
              .setData(UnsafeByteOperations.unsafeWrap(stored.body()));
      if (stored.state() == StoreCalls.State.PRESENT) {
        object.setVersion(stored.version());
      }
      for (long ref : stored.refs()) {
        object.addRefs(ref);
      }
      reply.addObjects(object);
    }
    return reply.build();
  }

  /** In bytes. Bodies are shared, not copied, so they do not count. */
  private static long workToConvert(Api.Snapshot snapshot) {
    long bytes = 0;
    for (StoreCalls.Stored stored : snapshot.objects()) {
      bytes += 64 + (long) Long.BYTES * stored.refs().length;
    }
    return bytes;
  }

  private static long[] array(int count, IntToLongFunction list) {
    long[] array = new long[count];
    for (int i = 0; i < count; i++) {
      array[i] = list.applyAsLong(i);
    }
    return array;
  }
}
