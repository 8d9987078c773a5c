package winnow.platform.net;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import winnow.model.message.Request;
import winnow.runtime.CallAdmission;
import winnow.runtime.Network;
import winnow.runtime.ServedCall;

/** This node's handlers. They are also its link to itself, which needs no socket. */
final class Handlers implements Link {
  /** Gives each request one answer or refusal. Thread-safe. */
  interface Handler {
    void serve(Message request, WayBack back);
  }

  /** The way to a request's caller. Thread-safe. */
  interface WayBack {
    boolean isClosed();

    /** For a request that was not admitted. */
    void refuse(Message refusal);

    /** It ends the call, once the answer has been sent or thrown away. */
    void answer(Message answer, ServedCall call);
  }

  private record Route(long type, int partition) {}

  private record ToThisNode(Consumer<Message> onAnswer) implements WayBack {
    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public void refuse(Message refusal) {
      onAnswer.accept(refusal);
    }

    @Override
    public void answer(Message answer, ServedCall call) {
      call.end();
      onAnswer.accept(answer);
    }
  }

  private final Map<Route, Handler> handlers = new ConcurrentHashMap<>();
  private final String self;
  private final CallAdmission admission;

  Handlers(String self, CallAdmission admission) {
    this.self = self;
    this.admission = admission;
  }

  CallAdmission admission() {
    return admission;
  }

  Network.Binding add(RequestType type, int partition, Handler handler) {
    Route route = new Route(type.id(), partition);
    if (handlers.putIfAbsent(route, handler) != null) {
      throw new IllegalStateException(
          self + " already serves " + type.name() + " for partition " + partition);
    }
    return () -> handlers.remove(route, handler);
  }

  Message noMemory(long call) {
    return Message.refusal(call, self + " has no memory for more large requests");
  }

  @Override
  public void send(Message request, Consumer<Message> onAnswer) {
    serve(request, new ToThisNode(onAnswer));
  }

  void serve(Message request, WayBack back) {
    Handler handler = handlers.get(new Route(request.type(), request.partition()));
    if (handler == null) {
      String scope =
          request.partition() == Request.NODE ? "" : " for partition " + request.partition();
      back.refuse(Message.refusal(request.call(), self + " does not serve that now" + scope));
    } else {
      handler.serve(request, back);
    }
  }
}
