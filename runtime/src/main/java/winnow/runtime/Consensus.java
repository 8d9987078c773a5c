package winnow.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.LedgerMembers;

/**
 * A replicated list of byte strings. Its methods are called, and it calls its listener, on the
 * ledger's loop; only {@link #read} is for other threads.
 */
public interface Consensus {
  /** An entry's place. Indexes rise, with gaps where the protocol keeps entries of its own. */
  record Place(long term, long index) {
    /** Before the first entry. */
    public static final Place START = new Place(0, -1);
  }

  /** The ledger member on top. */
  interface Listener {
    /** Each entry that a quorum has fsynced, in order, once. */
    void committed(Place place, byte[] entry);

    /**
     * A list of members has committed, after all entries so far. It is part of the listener's
     * state, to be saved and copied with the rest. It may be told again.
     */
    void listed(LedgerMembers members);

    /** The last list that it was told of, or none if the members have never changed. */
    LedgerMembers members();

    /** This member leads, and has been told of every entry of earlier terms. */
    void leading(long term);

    /** This member no longer leads. Its unfinished appends may or may not commit. */
    void following();

    /**
     * The entries that this member lacks are cut. The listener durably copies the state of the
     * member at {@code address}, and answers with its place; delivery goes on after that.
     */
    Promise<Place> copyState(String address);

    /** The database that a log with this first entry would found, or 0. Any thread may ask. */
    long databaseOf(byte[] firstEntry);
  }

  /** Starts to take part, and to deliver the entries after {@code saved}. */
  void start(Place saved, Listener listener);

  /**
   * Appends an entry, in that term or not at all. What commits is a prefix of a term's appends: if
   * one is dropped, so are all after it, and {@link Listener#following} is called.
   */
  void append(long term, byte[] entry);

  /**
   * Reads a committed entry. Blocks. Throws {@link Unavailable} if it is cut.
   *
   * @return null for an entry of the protocol's own
   */
  byte @Nullable [] read(long index);

  /**
   * The listener's state is durable through {@code saved}, and entries up to {@code cut} may go.
   */
  void release(Place saved, long cut);

  /** No file of this member's log holds an entry below this index. */
  long firstHeld();

  /** In a fiber: ends this member's term, and leaves the next to another if one can win it. */
  void handOver();

  /**
   * In a fiber, as leader: throws {@link Unavailable} with the reason, unless the ledger could be
   * given these members now. They differ from the present ones by one.
   */
  void checkMembers(List<String> wanted);

  /** In a fiber: the same, and then makes the change. The leader must be among those wanted. */
  void changeMembers(List<String> wanted);

  /** Whether this member has been proven since it started, and has every entry after the cut. */
  boolean proven();

  /**
   * No lower than any term in which this member has voted. One that is not proven may have
   * forgotten a vote, and throws {@link Unavailable}. Any thread may call.
   */
  long term();

  /** The TID that the newest forced recovery must start above, or 0 if there has been none. */
  default long epochAbove() {
    return 0;
  }

  /**
   * Whether an operator has said that all the members' disks are older copies, and no leader is
   * known to have acted on that. It outlasts a crash, and a leader knows it if its voters did.
   */
  default boolean isRestored() {
    return false;
  }

  /** A leader that was elected since this member started has committed its first entry. */
  default void forgetRestore() {}
}
