package winnow.audit;

import winnow.model.Member;
import winnow.model.message.Request;
import winnow.runtime.Network;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/** One copy of one partition, which an audit questions from start to end. */
record Witness(Network network, Member node, int partition, long timeoutMs) {
  private static final int ATTEMPTS = 3;

  static Retries retries(long timeoutMs) {
    return new Retries(ATTEMPTS, _ -> timeoutMs, _ -> 0);
  }

  /** In a fiber. Every request of an audit may be repeated. */
  <R> R ask(Request<R> request) {
    try {
      return retries(timeoutMs).ask(network, node.address(), request);
    } catch (Unavailable e) {
      throw new Unavailable(this + " does not answer: " + e.getMessage());
    }
  }

  @Override
  public String toString() {
    return "partition " + partition + " on " + node.name();
  }
}
