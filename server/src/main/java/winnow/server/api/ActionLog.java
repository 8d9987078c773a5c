package winnow.server.api;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.linecorp.armeria.common.HttpResponse;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Access;
import winnow.v1.AbortRequest;

/**
 * Logs what is done with an operator's token: one line before the action starts, so that one which
 * never ends is seen too, and one with its outcome.
 */
final class ActionLog {
  private static final Logger LOG = LoggerFactory.getLogger(ActionLog.class);
  private static final int MAX_CHARS = 1_000;

  /** An operator's call is logged unless it is named here. */
  private static final Set<String> ONLY_LOOK =
      Set.of(
          "preview",
          "list-holds",
          "plan-undo",
          "check-rescue",
          "plan-approval",
          "ticket",
          "list-tokens",
          "log");

  private ActionLog() {}

  static boolean covers(Call call, Access given) {
    return call.needs() == Access.OPERATOR
        ? !ONLY_LOOK.contains(call.name())
        : given == Access.OPERATOR && call.prototype() instanceof AbortRequest;
  }

  /** The call's handler, with the two lines around it. */
  static Call.Handler<Message> around(Call call) {
    return (request, exchange) -> {
      String action =
          "Operator's action %s by %s from %s: %s"
              .formatted(
                  exchange.context().id().shortText(),
                  exchange.caller().name(),
                  exchange.context().remoteAddress().getAddress().getHostAddress(),
                  call.name());
      LOG.info("{} {{}}", action, argumentsOf(request));
      return CompletableFuture.completedFuture(request)
          .thenAccept(ActionLog::requireLogged)
          .thenCompose(_ -> call.handler().answer(request, exchange))
          .handle((reply, thrown) -> thrown == null ? done(action, reply) : failed(action, thrown));
    };
  }

  private static void requireLogged(Message request) {
    if (request.getSerializedSize() > Budget.BULKY_BYTES) {
      throw Rejection.tooLarge("an operator's request of this size cannot be logged");
    }
  }

  /** A request takes many times its size while it is printed, and nothing charges for that. */
  private static String argumentsOf(Message request) {
    return request.getSerializedSize() > Budget.BULKY_BYTES
        ? "a request of " + request.getSerializedSize() + " bytes"
        : oneLine(TextFormat.printer().emittingSingleLine(true).printToString(request).strip());
  }

  private static HttpResponse done(String action, HttpResponse reply) {
    LOG.info("{} is done", action);
    return reply;
  }

  private static HttpResponse failed(String action, Throwable thrown) {
    Rejection rejection = Rejection.of(thrown);
    LOG.info(
        "{} ended with {}: {}",
        action,
        rejection.failure().getError(),
        oneLine(rejection.failure().getMessage()));
    throw rejection;
  }

  static String oneLine(String text) {
    return Ascii.truncate(text, MAX_CHARS, "...").replaceAll("[\\p{C}\\p{Zl}\\p{Zp}]", "?");
  }
}
