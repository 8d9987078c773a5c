package winnow.runtime;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import winnow.model.message.Request;

/** One loop's access to other nodes, and to the other loops of its own node. */
public interface Network {
  /** The largest request or reply. */
  int MAX_MESSAGE_BYTES = 256 << 20;

  /** Between processes, a message up to this size is not overtaken on its connection. */
  int ORDERED_BYTES = 64 << 10;

  /** A handler that is in service. */
  interface Binding {
    void close();
  }

  /**
   * Sends a request. The promise completes on this loop, or fails with {@link Unavailable}: at the
   * timeout, when the connection breaks, when nothing serves the request, or when its handler
   * throws that.
   */
  <R> Promise<R> call(String address, Request<R> request, long timeoutMillis);

  /** In a fiber: asks all at once, and returns the answers that came, by address and in order. */
  default <R> Map<String, R> canvass(
      List<String> addresses, Request<R> request, long timeoutMillis) {
    Map<String, Promise<R>> calls = new LinkedHashMap<>();
    addresses.forEach(address -> calls.put(address, call(address, request, timeoutMillis)));
    Map<String, R> answers = new LinkedHashMap<>();
    calls.forEach(
        (address, call) -> {
          try {
            answers.put(address, call.await());
          } catch (Unavailable e) {
            // The caller sees that this one is missing.
          }
        });
    return answers;
  }

  /**
   * Answers requests of one type for one partition, each in a fiber of its own on this loop, when
   * {@link CallAdmission} lets it.
   */
  <Q extends Request<R>, R> Binding serve(Class<Q> type, int partition, Function<Q, R> handler);

  default <Q extends Request<R>, R> Binding serve(Class<Q> type, Function<Q, R> handler) {
    return serve(type, Request.NODE, handler);
  }

  /**
   * The same for a short handler that never waits and that any thread may run. It answers on the
   * thread that read the request, which saves two wake-ups, and no task of the loop delays it.
   */
  default <Q extends Request<R>, R> Binding serveAtOnce(Class<Q> type, Function<Q, R> handler) {
    return serve(type, handler);
  }
}
