package winnow.server.api.calls;

import static winnow.server.api.calls.RequestFields.array;
import static winnow.server.api.calls.RequestFields.orDefault;

import com.google.common.primitives.Longs;
import com.linecorp.armeria.common.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.runtime.Heap;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.v1.AbortReply;
import winnow.v1.AbortRequest;
import winnow.v1.Check;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.Done;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.FinishRequest;
import winnow.v1.KeepRequest;
import winnow.v1.PrepareReply;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/** Translates the calls that commit, stage, prepare, finish and abort a transaction. */
public final class TransactionCalls {
  private final Lanes lanes;
  private final ReadingCalls reads;
  private final LargeCommits largeCommits;

  public TransactionCalls(Lanes lanes, ReadingCalls reads) {
    this.lanes = lanes;
    this.reads = reads;
    largeCommits = new LargeCommits(Heap.ofThisJvm().bytes(), lanes);
  }

  public List<Call> calls() {
    return List.of(
        Call.signed(WinnowGrpc.getCommitMethod(), this::commit),
        Call.holding(WinnowGrpc.getPrepareMethod(), this::prepare),
        Call.of(WinnowGrpc.getStageMethod(), this::stage),
        Call.of(WinnowGrpc.getKeepMethod(), this::keep),
        Call.of(WinnowGrpc.getFinishMethod(), this::finish),
        Call.of(WinnowGrpc.getAbortMethod(), this::abort));
  }

  public CompletableFuture<CommitReply> commit(CommitRequest request, String author) {
    return largeCommits.admit(request, () -> commitAdmitted(request, author));
  }

  private CompletableFuture<CommitReply> commitAdmitted(CommitRequest request, String author) {
    Api.Transaction transaction = transactionOf(request).sentBy(author);
    return lanes.run(
        database -> {
          database.checkDated(transaction);
          return committed(database, () -> database.commit(transaction));
        });
  }

  private CompletableFuture<HttpResponse> prepare(PrepareRequest request, Call.Exchange exchange) {
    CommitRequest content =
        CommitRequest.newBuilder()
            .setRequestId(request.getRequestId())
            .addAllWrites(request.getWritesList())
            .addAllChecks(request.getChecksList())
            .addAllEdits(request.getEditsList())
            .setAfter(request.getAfter())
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
              request.getPartsList(),
              room -> {
                Api.Transaction own = transactionOf(content).sentBy(exchange.caller().name());
                return lanes.run(database -> database.prepare(own, parts, lease, room));
              })
          .thenCompose(vote -> reply(vote, "", exchange));
    }
    return largeCommits
        .admit(
            content,
            () -> {
              Api.Transaction transaction = transactionOf(content).sentBy(exchange.caller().name());
              return lanes.run(
                  database -> {
                    database.checkDated(transaction);
                    return database.named(
                        () -> database.prepare(transaction, lease), _ -> Long.MAX_VALUE);
                  });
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
    return reads
        .read(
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
        database ->
            committed(
                database, () -> database.finish(request.getRequestId(), request.getRecovery())));
  }

  private CompletableFuture<Done> keep(KeepRequest request) {
    long[] ids = array(request.getIdsCount(), request::getIds);
    return lanes.run(
        database -> {
          database.keep(ids);
          return Done.getDefaultInstance();
        });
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
        request.getRequestId(),
        puts,
        edits,
        checks,
        request.getMetadata().toByteArray(),
        request.getAfter());
  }

  /** In a fiber. {@code commit} gives a TID, and commits once however often it is called. */
  static CommitReply committed(Database database, Supplier<Long> commit) {
    Database.Named<Long> tid = database.named(commit, Long::longValue);
    return CommitReply.newBuilder().setTid(tid.answer()).setHistory(tid.history().text()).build();
  }
}
