package winnow.server.api;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.MethodDescriptor;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.model.Access;
import winnow.server.api.encoding.Encoding;
import winnow.v1.FetchRequest;
import winnow.v1.OperatorGrpc;
import winnow.v1.ReadRequest;
import winnow.v1.StatusRequest;
import winnow.v1.WinnowGrpc;

/**
 * One call of the .proto, and what answers it.
 *
 * @param name such as {@code set-grace}
 * @param slow whether it may work for longer than the server's timeout
 * @param streams whether it sends replies without end, which only gRPC can carry
 */
public record Call(
    String name,
    String grpcPath,
    Access needs,
    boolean slow,
    boolean streams,
    Message prototype,
    Handler<Message> handler) {

  private static final Set<MethodDescriptor<?, ?>> READS =
      Set.of(
          WinnowGrpc.getReadMethod(),
          WinnowGrpc.getVersionsMethod(),
          WinnowGrpc.getFetchMethod(),
          WinnowGrpc.getChangesMethod(),
          WinnowGrpc.getFollowChangesMethod(),
          WinnowGrpc.getListCommitsMethod(),
          WinnowGrpc.getListVersionsMethod(),
          WinnowGrpc.getReferrersMethod(),
          // A reader may only ask, as its handler sees to.
          WinnowGrpc.getDeclareMethod(),
          WinnowGrpc.getExplainMethod());

  /** Answers a request, usually with what {@link Exchange#encode} makes of a reply. */
  public interface Handler<Q> {
    CompletableFuture<HttpResponse> answer(Q request, Exchange exchange);
  }

  /** One request's way back to its client. */
  public record Exchange(
      ServiceRequestContext context,
      Caller caller,
      Encoding encoding,
      Budget.Share share,
      Bulk bulk) {
    public Executor eventLoop() {
      return context.eventLoop().withoutContext();
    }

    /** For a reply that is small, or that was built within some other allowance. */
    public CompletableFuture<HttpResponse> encode(Message reply) {
      return encode(reply.getSerializedSize(), () -> reply);
    }

    /**
     * Charges {@code bytes} at once, on the caller's thread, and builds the reply only if there is
     * room. So neither a reply nor what it is made from waits in a queue uncharged.
     */
    public CompletableFuture<HttpResponse> encode(long bytes, Supplier<? extends Message> build) {
      share.holdInstead(bytes);
      return CompletableFuture.completedFuture(build)
          .thenComposeAsync(_ -> bulk.convert(bytes, () -> encodeNow(build.get())), eventLoop());
    }

    private HttpResponse encodeNow(Message reply) {
      share.holdInstead(reply.getSerializedSize());
      return encoding.reply(reply, share);
    }
  }

  public static <Q extends Message, R extends Message> Call of(
      MethodDescriptor<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    return holding(
        method, (request, exchange) -> handler.apply(request).thenCompose(exchange::encode));
  }

  /** For a handler that records the name of the caller's token. */
  public static <Q extends Message, R extends Message> Call signed(
      MethodDescriptor<Q, R> method, BiFunction<Q, String, CompletableFuture<R>> handler) {
    return holding(
        method,
        (request, exchange) ->
            handler.apply(request, exchange.caller().name()).thenCompose(exchange::encode));
  }

  /** For a handler that holds something until its reply is encoded. */
  public static <Q extends Message> Call holding(
      MethodDescriptor<Q, ?> method, Handler<Q> handler) {
    var requests = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
    boolean streams = !method.getType().serverSendsOneMessage();
    return new Call(
        CaseFormat.UPPER_CAMEL.to(
            CaseFormat.LOWER_HYPHEN, Objects.requireNonNull(method.getBareMethodName())),
        "/" + method.getFullMethodName(),
        accessFor(method),
        streams,
        streams,
        Objects.requireNonNull(requests.getMessagePrototype()),
        (request, exchange) -> handler.answer(requests.getMessageClass().cast(request), exchange));
  }

  private static Access accessFor(MethodDescriptor<?, ?> method) {
    if (OperatorGrpc.SERVICE_NAME.equals(method.getServiceName())) {
      return Access.OPERATOR;
    }
    if (method.equals(WinnowGrpc.getStatusMethod())) {
      return Access.MONITORING;
    }
    return READS.contains(method) ? Access.READER : Access.APPLICATION;
  }

  public Call withoutTimeout() {
    return new Call(name, grpcPath, needs, true, streams, prototype, handler);
  }

  /** Whether a reply at this path may be sent while it is written. */
  boolean mayReplyInPieces(String path) {
    boolean reads = prototype instanceof ReadRequest || prototype instanceof FetchRequest;
    return streams || (reads && path.equals(jsonPath()));
  }

  String jsonPath() {
    return "/v1/" + name;
  }

  /** Every call is a POST. The status is also a GET. */
  boolean allows(HttpMethod method) {
    return method == HttpMethod.POST
        || (method == HttpMethod.GET && prototype instanceof StatusRequest);
  }
}
