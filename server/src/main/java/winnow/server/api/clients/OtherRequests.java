package winnow.server.api.clients;

import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.server.HttpService;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the requests that are not admitted as calls: probes, metrics, the page's files, and all
 * that are refused. Most need no token. Their bodies are dropped as they arrive.
 *
 * <p>Each is answered at once, so only a client that does not finish its request or take its reply
 * keeps one open. Past the bound, the oldest one's connection is cut off. Refusing the newest
 * instead would let anybody make the gateway fail its probes.
 */
public final class OtherRequests {
  private final int most;
  private final SequencedMap<ServiceRequestContext, ClientConnection> open = new LinkedHashMap<>();

  /** Also those that were cut off, until the server has let go of them. */
  private final AtomicInteger held = new AtomicInteger();

  public OtherRequests(int most) {
    this.most = most;
  }

  /** The same service, with its requests counted here. */
  public HttpService bounding(HttpService service) {
    return (context, request) -> {
      admit(context, request);
      return service.serve(context, request);
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Neither draining nor forgetting can fail.
  public void admit(ServiceRequestContext context, HttpRequest request) {
    request.subscribe();
    held.incrementAndGet();
    ClientConnection connection = ClientConnection.of(context);
    ClientConnection.Transfer transfer = connection.beginTransfer();
    ClientConnection oldest;
    synchronized (this) {
      open.put(context, connection);
      oldest = open.size() > most ? open.pollFirstEntry().getValue() : null;
    }
    ClientConnection.whenOver(context).thenRun(transfer::end).thenRun(() -> forget(context));
    if (oldest != null) {
      oldest.cutOff();
    }
  }

  /**
   * Whether requests come faster than those that were cut off are freed. Until they have been,
   * nothing may be read from a client that has shown no token.
   */
  boolean isSwamped() {
    return held.get() > 2 * most;
  }

  private synchronized void forget(ServiceRequestContext context) {
    held.decrementAndGet();
    open.remove(context);
  }
}
