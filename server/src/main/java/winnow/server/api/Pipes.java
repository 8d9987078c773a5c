package winnow.server.api;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import winnow.model.Access;
import winnow.server.api.calls.ReadingCalls;
import winnow.server.api.calls.TransactionCalls;
import winnow.server.api.clients.ClientConnection;
import winnow.server.api.clients.OtherRequests;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.v1.PipedCall;
import winnow.v1.PipedReply;
import winnow.v1.WinnowGrpc;

/**
 * Serves the gRPC call {@code Pipe}: many small reads and commits on one stream. Opening and
 * closing an HTTP/2 stream costs more than all else that a gateway does for a small call.
 */
record Pipes(
    ReadingCalls reads,
    TransactionCalls transactions,
    Tokens tokens,
    Budget budget,
    OtherRequests others,
    Metrics metrics)
    implements HttpService {
  static final String PATH = "/" + WinnowGrpc.getPipeMethod().getFullMethodName();

  /** A longer reply would hold up those behind it. */
  private static final int MAX_REPLY_BYTES = 1 << 20;

  /**
   * A reply on its way out. Whoever sends it must run {@code sent}, which frees the call's share.
   */
  record Answer(byte[] frame, Runnable sent) {}

  @Override
  public ExchangeType exchangeType(RoutingContext routing) {
    return ExchangeType.BIDI_STREAMING;
  }

  @Override
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    try {
      Caller caller = tokens.authenticate(context);
      tokens.authorize(context, "pipe", Access.READER, caller);
      ClientConnection.of(context).trust();
      return Pipe.open(context, caller, request, budget.admitPipe(), this);
    } catch (Rejection rejection) {
      others.admit(context, request);
      metrics.refused(rejection.failure().getError());
      return CallService.encodingOf(request.headers()).refuse(rejection);
    }
  }

  /** {@code answered} is told once, on any thread. */
  @SuppressWarnings("FutureReturnValueIgnored") // The handler catches what the call throws.
  void start(
      ServiceRequestContext context,
      Caller caller,
      PipedCall call,
      int bytes,
      Consumer<Answer> answered) {
    long start = System.nanoTime();
    Budget.Share share;
    try {
      share = budget.admit();
    } catch (Rejection overloaded) {
      answered.accept(new Answer(refusal(call, overloaded), () -> {}));
      return;
    }
    CompletableFuture.completedFuture(call)
        .thenCompose(
            _ -> {
              share.take(bytes);
              return caller.confirm();
            })
        .thenCompose(_ -> answer(context, caller, call))
        .thenApply(reply -> frame(call, reply, share))
        .whenComplete(
            (frame, thrown) -> {
              metrics.called(call.hasCommit() ? "commit" : "read", System.nanoTime() - start);
              answered.accept(
                  new Answer(
                      thrown == null ? frame : refusal(call, Rejection.ofCall(thrown, context)),
                      share::close));
            });
  }

  private CompletableFuture<PipedReply.Builder> answer(
      ServiceRequestContext context, Caller caller, PipedCall call) {
    return switch (call.getCallCase()) {
      case READ ->
          reads.read(
              call.getRead(),
              reply -> CompletableFuture.completedFuture(PipedReply.newBuilder().setRead(reply)));
      case COMMIT -> {
        tokens.authorize(context, "commit", Access.APPLICATION, caller);
        yield transactions
            .commit(call.getCommit(), caller.name())
            .thenApply(PipedReply.newBuilder()::setCommit);
      }
      case CALL_NOT_SET -> throw Rejection.invalid("a piped call must hold a read or a commit");
    };
  }

  private static byte[] frame(PipedCall call, PipedReply.Builder outcome, Budget.Share share) {
    PipedReply reply = outcome.setNumber(call.getNumber()).build();
    if (reply.getSerializedSize() > MAX_REPLY_BYTES) {
      reply = outcome.setAskAlone(true).build();
    }
    share.holdInstead(reply.getSerializedSize());
    return GrpcEncoding.frame(reply);
  }

  private byte[] refusal(PipedCall call, Rejection rejection) {
    metrics.refused(rejection.failure().getError());
    return GrpcEncoding.frame(
        PipedReply.newBuilder()
            .setNumber(call.getNumber())
            .setFailure(GrpcEncoding.briefly(rejection))
            .build());
  }
}
