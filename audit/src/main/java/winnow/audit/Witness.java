package winnow.audit;

import winnow.model.Member;
import winnow.model.message.Request;
import winnow.runtime.Network;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

/** One copy of one partition, which an audit questions until it fails to answer. */
final class Witness {
  private static final int ATTEMPTS = 3;

  private final Network network;
  private final Member node;
  private final int partition;
  private final long timeoutMs;
  private boolean failed;

  Witness(Network network, Member node, int partition, long timeoutMs) {
    this.network = network;
    this.node = node;
    this.partition = partition;
    this.timeoutMs = timeoutMs;
  }

  static Retries retries(long timeoutMs) {
    return new Retries(ATTEMPTS, _ -> timeoutMs, _ -> 0);
  }

  Member node() {
    return node;
  }

  int partition() {
    return partition;
  }

  boolean hasFailed() {
    return failed;
  }

  /** In a fiber. Every request of an audit may be repeated. */
  <R> R ask(Request<R> request) {
    try {
      return retries(timeoutMs).ask(network, node.address(), request);
    } catch (Unavailable e) {
      throw fail("does not answer: " + e.getMessage());
    }
  }

  /** Takes the copy out of the audit, and returns what to throw. */
  Unavailable fail(String how) {
    failed = true;
    return new Unavailable(this + " " + how);
  }

  @Override
  public String toString() {
    return "partition " + partition + " on " + node.name();
  }
}
