package winnow.model.message;

import winnow.model.codec.Since;

/** Has a ledger member log a command that uses the cluster's secret, and so passes no gateway. */
@RequestId(value = 0x805982fe3749255cL, cost = Cost.PROMPT)
@Since(5)
public record Announce(String caller, String command) implements Request<Request.Done> {
  /** The logger of such commands, whose lines a node keeps with the operators' actions. */
  public static final String LOGGER = "winnow.Commands";
}
