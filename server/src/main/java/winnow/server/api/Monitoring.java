package winnow.server.api;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServerBuilder;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import winnow.model.Ids;
import winnow.server.api.clients.OtherRequests;
import winnow.v1.Failure;
import winnow.v1.StatusReply;

/** What supervisors, load balancers and Prometheus ask. Only the metrics need a token. */
final class Monitoring {
  /** Probes give up soon, so a cluster that is slower than this counts as unreachable. */
  private static final long PATIENCE_MS = 2_000;

  private final Lanes lanes;
  private final Supplier<CompletableFuture<StatusReply>> status;
  private final Tokens tokens;
  private final Metrics metrics;
  private CompletableFuture<Boolean> readiness = CompletableFuture.completedFuture(false);

  Monitoring(
      Lanes lanes,
      Supplier<CompletableFuture<StatusReply>> status,
      Tokens tokens,
      Metrics metrics) {
    this.lanes = lanes;
    this.status = status;
    this.tokens = tokens;
    this.metrics = metrics;
  }

  void serveOn(ServerBuilder server, OtherRequests requests) {
    server.service("/healthz", requests.bounding((_, _) -> HttpResponse.of("alive\n")));
    server.service(
        "/readyz",
        requests.bounding((_, _) -> HttpResponse.of(ready().thenApply(Monitoring::verdict))));
    server.service("/metrics", requests.bounding(this::scrape));
  }

  /** Callers need no token, so they share one question: they cannot queue up work. */
  private synchronized CompletableFuture<Boolean> ready() {
    if (readiness.isDone()) {
      // With no room for the root's content, the store answers without sending it.
      readiness =
          lanes
              .run(database -> database.readWithin(new long[] {Ids.ROOT}, 0, 0))
              .handle((_, error) -> error == null);
    }
    return readiness.copy().completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS);
  }

  private static HttpResponse verdict(boolean ready) {
    if (!ready) {
      throw new Rejection(
          Failure.Error.UNAVAILABLE,
          "this gateway cannot read the root: it reaches no ledger leader, or no store");
    }
    return HttpResponse.of("ready\n");
  }

  private HttpResponse scrape(ServiceRequestContext context, HttpRequest request) {
    return HttpResponse.of(tokens.authenticate(context).confirm().thenCompose(_ -> page(context)));
  }

  private CompletableFuture<HttpResponse> page(ServiceRequestContext context) {
    return status
        .get()
        .orTimeout(PATIENCE_MS, TimeUnit.MILLISECONDS)
        .handleAsync((reply, _) -> metrics.page(reply), context.blockingTaskExecutor());
  }
}
