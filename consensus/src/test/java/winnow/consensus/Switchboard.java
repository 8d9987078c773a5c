package winnow.consensus;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Carries the restart rule's calls between the loops of one process. Ratis uses real sockets. */
final class Switchboard {
  private record Handler(Loop loop, Function<Object, Object> answer) {}

  private final Map<String, Map<Class<?>, Handler>> nodes = new ConcurrentHashMap<>();

  void unplug(String address) {
    nodes.remove(address);
  }

  Network network(String self, Loop loop) {
    Map<Class<?>, Handler> own = new ConcurrentHashMap<>();
    nodes.put(self, own);
    return new Network() {
      @Override
      public <R> Promise<R> call(String address, Request<R> request, long timeoutMillis) {
        Promise<R> reply = new Promise<>();
        Handler handler = nodes.getOrDefault(address, Map.of()).get(request.getClass());
        loop.after(handler == null ? 0 : timeoutMillis, () -> reply.fail(new Unavailable(address)));
        if (handler != null) {
          handler.loop().spawn(() -> answer(handler, request, loop, reply));
        }
        return reply;
      }

      @Override
      public <Q extends Request<R>, R> Binding serve(
          Class<Q> type, int partition, Function<Q, R> handler) {
        own.put(type, new Handler(loop, request -> handler.apply(type.cast(request))));
        return () -> own.remove(type);
      }
    };
  }

  @SuppressWarnings("unchecked")
  private static <R> void answer(Handler handler, Object request, Loop caller, Promise<R> reply) {
    try {
      R value = (R) handler.answer().apply(request);
      caller.execute(() -> reply.complete(value));
    } catch (Unavailable e) {
      caller.execute(() -> reply.fail(e));
    }
  }
}
