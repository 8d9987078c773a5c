package winnow.server.api;

import java.util.concurrent.CompletableFuture;
import winnow.model.Access;

/** Whoever sent a request, as its token shows. */
public interface Caller {
  String name();

  Access access();

  /**
   * Completes if the token still holds, and otherwise fails with a {@link Rejection}. Ask before
   * each piece of work, since a request or a stream may outlast its token. It is complete at once,
   * unless this gateway has lost touch with the ledger. It then completes on the request's thread.
   */
  CompletableFuture<Boolean> confirm();
}
