package winnow.server.api.calls;

import static winnow.gateway.RequestChecks.inRange;

import com.linecorp.armeria.common.HttpResponse;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.gateway.Database;
import winnow.model.Access;
import winnow.model.message.Api;
import winnow.model.message.IndexCalls;
import winnow.model.message.Status;
import winnow.runtime.Heap;
import winnow.server.api.Bulk;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.v1.DeclareRequest;
import winnow.v1.Done;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainRequest;
import winnow.v1.Failure;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.ReferrersReply;
import winnow.v1.ReferrersRequest;
import winnow.v1.StatusReply;
import winnow.v1.WinnowGrpc;

/** Translates the calls of the service {@code Winnow} that neither read nor write objects. */
public final class ApplicationCalls {
  private static final int DEFAULT_REFERRERS = 1_000;

  private final Lanes lanes;
  private final Bulk bulk;

  /** Apart from the reads', which must not wait behind calls to a collector that is down. */
  private final ReadMemory referrersMemory =
      new ReadMemory(Heap.ofThisJvm().part(4), System::nanoTime);

  public ApplicationCalls(Lanes lanes, Bulk bulk) {
    this.lanes = lanes;
    this.bulk = bulk;
  }

  public List<Call> calls() {
    return List.of(
        Call.of(WinnowGrpc.getIdsMethod(), this::ids),
        Call.holding(WinnowGrpc.getReferrersMethod(), this::referrers),
        Call.of(WinnowGrpc.getExplainMethod(), this::explain),
        Call.holding(WinnowGrpc.getDeclareMethod(), this::declare),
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

  public CompletableFuture<StatusReply> status() {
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

  private CompletableFuture<HttpResponse> declare(DeclareRequest request, Call.Exchange exchange) {
    if (request.getBodiesHoldIds() && exchange.caller().access() == Access.READER) {
      throw new Rejection(
          Failure.Error.FORBIDDEN, "declare needs an application's token, not a reader's");
    }
    return lanes
        .run(database -> database.declare(request.getBodiesHoldIds()))
        .thenCompose(tid -> exchange.encode(Done.newBuilder().setTid(tid).build()));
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
}
