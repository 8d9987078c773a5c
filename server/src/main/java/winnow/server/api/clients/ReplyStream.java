package winnow.server.api.clients;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.ResponseHeaders;
import com.linecorp.armeria.common.stream.DefaultStreamMessage;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.util.concurrent.CompletableFuture;

/**
 * A reply that is sent piece by piece, and tells when a piece no longer takes memory. It belongs to
 * its connection's event loop.
 *
 * <p>The server's own {@code whenConsumed} tells only that it has taken a piece, which may then
 * wait for the client for minutes. The piece has left once the server asks for the next.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The steps that follow cannot fail.
public final class ReplyStream {
  private final ClientConnection connection;
  private final Pieces pieces = new Pieces();

  /** For the piece that the server has taken: whether it has left, or else the stream has ended. */
  private CompletableFuture<Boolean> leaving = CompletableFuture.completedFuture(true);

  @SuppressWarnings("deprecation") // Only a subclass can see what the server asks for.
  private final class Pieces extends DefaultStreamMessage<HttpObject> {
    private boolean isTaken;

    @Override
    protected void onRequest(long count) {
      if (isTaken) {
        isTaken = false;
        leaving.complete(true);
      }
    }
  }

  public ReplyStream(ServiceRequestContext context, ResponseHeaders headers) {
    connection = ClientConnection.of(context);
    pieces.write(headers);
    pieces
        .whenComplete()
        .whenCompleteAsync((_, _) -> leaving.complete(false), context.eventLoop().withoutContext());
  }

  public HttpResponse response() {
    return HttpResponse.of(pieces);
  }

  public boolean isOpen() {
    return pieces.isOpen();
  }

  public CompletableFuture<?> whenEnded() {
    return pieces.whenComplete();
  }

  /** Completes once the piece's memory is free, whether or not it was sent. One at a time. */
  public CompletableFuture<?> send(byte[] piece) {
    if (!pieces.tryWrite(HttpData.wrap(piece))) {
      return CompletableFuture.completedFuture(null);
    }
    ClientConnection.Transfer sending = connection.beginTransfer();
    leaving = new CompletableFuture<>();
    pieces
        .whenConsumed()
        .thenRun(
            () -> {
              pieces.isTaken = true;
              if (pieces.demand() > 0) {
                pieces.onRequest(0);
              }
            });
    return leaving.thenCompose(left -> connection.whenFreed(!left)).thenRun(sending::end);
  }

  /** It does nothing if the stream has ended. */
  public void end(HttpHeaders trailers) {
    if (pieces.tryWrite(trailers)) {
      pieces.close();
    }
  }
}
