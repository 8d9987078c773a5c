package winnow.server.api;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Message;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.HttpResponse;
import io.grpc.MethodDescriptor;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.v1.OperatorGrpc;
import winnow.v1.StatusRequest;

/**
 * One call of the .proto, and what answers it.
 *
 * @param name such as {@code set-grace}
 * @param slow whether it may work for longer than the server's timeout
 */
record Call(
    String name,
    String grpcPath,
    boolean needsOperator,
    boolean slow,
    Message prototype,
    Handler<Message> handler) {

  /** Answers a request, and passes the reply through {@code encode}. */
  interface Handler<Q> {
    CompletableFuture<HttpResponse> answer(
        Q request, Function<Message, CompletableFuture<HttpResponse>> encode);
  }

  static <Q extends Message, R extends Message> Call of(
      MethodDescriptor<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    return holding(method, (request, encode) -> handler.apply(request).thenCompose(encode));
  }

  /** For a handler that holds something until its reply is encoded. */
  static <Q extends Message> Call holding(MethodDescriptor<Q, ?> method, Handler<Q> handler) {
    var requests = (MethodDescriptor.PrototypeMarshaller<Q>) method.getRequestMarshaller();
    return new Call(
        CaseFormat.UPPER_CAMEL.to(
            CaseFormat.LOWER_HYPHEN, Objects.requireNonNull(method.getBareMethodName())),
        "/" + method.getFullMethodName(),
        OperatorGrpc.SERVICE_NAME.equals(method.getServiceName()),
        false,
        Objects.requireNonNull(requests.getMessagePrototype()),
        (request, encode) -> handler.answer(requests.getMessageClass().cast(request), encode));
  }

  Call withoutTimeout() {
    return new Call(name, grpcPath, needsOperator, true, prototype, handler);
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
