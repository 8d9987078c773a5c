package winnow.model.message;

/**
 * What answering a request takes, by which the node that serves it decides when it runs. Whatever
 * the cost, the request's own bytes are charged when it arrives, and the reply's until they are
 * sent. A handler that finds that it needs more memory charges that to its call first.
 *
 * <p>If clients decide how many calls there are, and the handler only reads, it is a {@link #READ}
 * or a {@link #QUERY}.
 */
public enum Cost {
  /**
   * Little, or it is part of deciding, following or watching the log. It runs in the order of its
   * arrival, even if its caller has given up.
   */
  PROMPT,

  /**
   * The nodes' own background work, or a step of an answer that already has its turn. Its callers
   * bound how many there are, so it does not wait for a turn. It is dropped if its caller gives up
   * before it begins.
   */
  PACED,

  /**
   * It depends on what is read. A small one runs at once. If its request is long, or once its
   * handler has charged memory, it runs in turns after the rest.
   */
  READ,

  /**
   * About a page of an answer, which is charged before it begins. It always runs in turns. A
   * handler that has been charged must not make such a call, or the two may wait for each other.
   */
  QUERY,

  /** A {@link #READ} for which other reads may wait, so its memory is apart from theirs. */
  REPAIR;

  /** Whether clients may cause any number of such calls, which change nothing. */
  public boolean isRead() {
    return this != PROMPT && this != PACED;
  }

  /** That of a request's class. One that a test made up may have no {@link RequestId}. */
  public static Cost of(Class<?> request) {
    RequestId id = request.getAnnotation(RequestId.class);
    return id == null ? PROMPT : id.cost();
  }
}
