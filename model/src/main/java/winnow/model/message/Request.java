package winnow.model.message;

/**
 * A record that one node sends another, to get an {@code R} back. Both need a {@link
 * winnow.model.codec.Codec}, and neither may change once sent. A request may be lost, delayed or
 * delivered more than once.
 */
@SuppressWarnings("UnusedTypeParameter") // Callers and the transport read R.
public interface Request<R> {
  /** Addresses the node as a whole. */
  int NODE = -1;

  /** The replica on the receiving node that answers. */
  default int partition() {
    return NODE;
  }

  /** Whether it usually takes so little work that asking twice is better than waiting. */
  default boolean brief() {
    return false;
  }

  /**
   * Whether its caller checks the answer against its own topology, which must therefore know the
   * term that the copy has reached.
   */
  default boolean needsSameTerm() {
    return false;
  }

  /** Whether its reply may take long to encode, which is then not done on the loop. */
  default boolean hasLongReply() {
    return false;
  }

  /** The reply that says nothing but "received". */
  record Done() {}
}
