package winnow.audit;

import winnow.model.Member;
import winnow.model.message.Request;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

/** One copy of one partition, which an audit questions from start to end. */
record Witness(Network network, Member node, int partition) {
  private static final int ATTEMPTS = 3;
  private static final long TIMEOUT_MS = 20_000;

  /** In a fiber. Every request of an audit may be repeated. */
  <R> R ask(Request<R> request) {
    for (int attempt = 1; ; attempt++) {
      try {
        return network.call(node.address(), request, TIMEOUT_MS).await();
      } catch (Unavailable e) {
        if (attempt == ATTEMPTS) {
          throw new Unavailable(this + " does not answer: " + e.getMessage());
        }
      }
    }
  }

  @Override
  public String toString() {
    return "partition " + partition + " on " + node.name();
  }
}
