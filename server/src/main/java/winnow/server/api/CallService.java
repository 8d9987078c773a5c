package winnow.server.api;

import com.linecorp.armeria.common.ExchangeType;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.RoutingContext;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.server.api.clients.ClientConnection;
import winnow.server.api.clients.OtherRequests;
import winnow.server.api.encoding.Encoding;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.server.api.encoding.JsonEncoding;
import winnow.server.api.encoding.ProtobufEncoding;
import winnow.v1.CommitRequest;
import winnow.v1.Failure;
import winnow.v1.PrepareRequest;

/**
 * The one way that every call takes, in any encoding: authenticate, admit, receive, decode, answer,
 * encode. It also answers paths that nothing else serves.
 */
final class CallService implements HttpService {
  private static final Encoding JSON = new JsonEncoding();
  private static final Encoding GRPC = new GrpcEncoding();
  private static final Encoding PROTOBUF = new ProtobufEncoding();

  private final Map<String, Call> byPath = new HashMap<>();
  private final Tokens tokens;
  private final Budget budget;
  private final OtherRequests others;
  private final Bulk bulk;
  private final Metrics metrics;

  CallService(
      List<Call> calls,
      Tokens tokens,
      Budget budget,
      OtherRequests others,
      Bulk bulk,
      Metrics metrics) {
    for (Call call : calls) {
      if (!call.streams()) {
        byPath.put(call.jsonPath(), call);
      }
      byPath.put(call.grpcPath(), call);
    }
    this.tokens = tokens;
    this.budget = budget;
    this.others = others;
    this.bulk = bulk;
    this.metrics = metrics;
  }

  static Encoding encodingOf(@Nullable RequestHeaders headers) {
    if (headers == null) {
      return JSON;
    }
    String type = headers.get(HttpHeaderNames.CONTENT_TYPE, "");
    if (headers.path().startsWith("/v1/")) {
      return type.equals(ProtobufEncoding.CONTENT_TYPE) ? PROTOBUF : JSON;
    }
    return type.startsWith(GrpcEncoding.CONTENT_TYPE) ? GRPC : JSON;
  }

  /** Most replies are whole, so their headers, body and trailers can leave in one write. */
  @Override
  public ExchangeType exchangeType(RoutingContext routing) {
    Call call = byPath.get(routing.path());
    return call != null && call.mayReplyInPieces(routing.path())
        ? ExchangeType.BIDI_STREAMING
        : ExchangeType.REQUEST_STREAMING;
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // Closing a share cannot fail.
  public HttpResponse serve(ServiceRequestContext context, HttpRequest request) {
    long start = System.nanoTime();
    budget.connectionDrain().sendsAway(context);
    Encoding encoding = encodingOf(request.headers());
    Caller caller;
    Call call;
    Budget.Share share;
    try {
      caller = tokens.authenticate(context);
      ClientConnection.of(context).trust();
      call = route(context, request.headers());
      tokens.authorize(context, call.name(), call.needs(), caller);
      share = budget.admit();
    } catch (Rejection rejection) {
      others.admit(context, request);
      return refuse(encoding, rejection);
    }
    return HttpResponse.of(
        answer(context, request, call, caller, encoding, share)
            .handle(
                (response, thrown) -> {
                  // The work is over; the share lasts until the reply has left too.
                  CompletableFuture<?> over = ClientConnection.whenOver(context);
                  over.thenRun(share::close);
                  if (thrown != null || !call.streams()) {
                    over.thenRun(ClientConnection.of(context).beginTransfer()::end);
                  }
                  metrics.called(call.name(), System.nanoTime() - start);
                  return thrown == null
                      ? response
                      : refuse(encoding, Rejection.ofCall(thrown, context));
                }));
  }

  private Call route(ServiceRequestContext context, RequestHeaders headers) {
    Call call = byPath.get(context.path());
    if (call == null) {
      throw new Rejection(
          Failure.Error.INVALID,
          "there is no call at " + Rejection.quote(context.path()),
          HttpStatus.NOT_FOUND);
    }
    if (!call.allows(headers.method())) {
      throw new Rejection(
          Failure.Error.INVALID,
          context.path() + " takes POST, not " + headers.method(),
          HttpStatus.METHOD_NOT_ALLOWED);
    }
    return call;
  }

  private CompletableFuture<HttpResponse> answer(
      ServiceRequestContext context,
      HttpRequest request,
      Call call,
      Caller caller,
      Encoding encoding,
      Budget.Share share) {
    var handler = ActionLog.covers(call, caller.access()) ? ActionLog.around(call) : call.handler();
    var receiving = ClientConnection.of(context).beginTransfer();
    Upload upload =
        Upload.start(
            context,
            request,
            encoding.maxRequestBytes(),
            call.prototype() instanceof CommitRequest || call.prototype() instanceof PrepareRequest,
            share);
    return upload
        .whenReceived()
        .whenComplete((_, _) -> receiving.end())
        .thenCompose(length -> caller.confirm().thenApply(_ -> length))
        .thenCompose(
            length -> {
              if (call.slow()) {
                context.clearRequestTimeout();
              }
              return bulk.begin(
                  length,
                  () ->
                      handler.answer(
                          encoding.decode(upload.take(), call.prototype()),
                          new Call.Exchange(context, caller, encoding, share, bulk)));
            });
  }

  private HttpResponse refuse(Encoding encoding, Rejection rejection) {
    metrics.refused(rejection.failure().getError());
    return encoding.refuse(rejection);
  }
}
