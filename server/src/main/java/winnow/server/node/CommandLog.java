package winnow.server.node;

import com.google.common.base.Ascii;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.Announce;
import winnow.model.message.Request;
import winnow.runtime.Network;

/** Logs the commands that announce themselves to a ledger member. */
final class CommandLog {
  private static final Logger LOG = LoggerFactory.getLogger(Announce.LOGGER);
  private static final int MAX_CHARS = 1_000;

  private CommandLog() {}

  static void serveOn(Network network) {
    network.serve(
        Announce.class,
        request -> {
          String text = request.caller() + ": " + request.command();
          LOG.info("Operator's command from {}", Ascii.truncate(text, MAX_CHARS, "..."));
          return new Request.Done();
        });
  }
}
