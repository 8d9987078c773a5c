package winnow.model.message;

import java.util.Arrays;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.codec.Since;

/** Asks the ledger's leader who did what. */
public final class ActivityCalls {
  /** An answer has only so much of each commit's metadata. */
  public static final int NOTE_BYTES = 1_024;

  private ActivityCalls() {}

  /**
   * A commit, or an operator's order.
   *
   * @param author the token's name. It is empty for what came through no gateway
   * @param effect what an order did. It is empty for a commit
   * @param dropped how many references it dropped and did not move elsewhere
   * @param parents the objects that lost a reference
   */
  public record Activity(
      long tid, String author, String effect, int writes, long bytes, int dropped, long[] parents) {
    boolean lostAReference(long id) {
      for (long parent : parents) {
        if (parent == id) {
          return true;
        }
      }
      return false;
    }

    /** An answer names only a few. */
    public Activity withFirstParents() {
      long[] first = Arrays.copyOf(parents, Math.min(parents.length, 10));
      return new Activity(tid, author, effect, writes, bytes, dropped, first);
    }
  }

  /** The same, with the start of a commit's metadata, until that has left the window. */
  public record Noted(Activity activity, byte[] metadata) {}

  /** Each kind includes those after it. */
  public enum Kind {
    ANY,
    /** A commit that dropped a reference. Even a move detaches, if it is into an orphan. */
    DROP,
    /** One that did not link the object elsewhere. */
    DETACH;

    boolean includes(Activity it) {
      return switch (this) {
        case ANY -> true;
        case DROP -> it.parents().length > 0;
        case DETACH -> it.dropped() > 0;
      };
    }
  }

  /**
   * Which entries are wanted.
   *
   * @param author empty for anyone
   * @param parents unless there are none, one of these must have lost a reference
   */
  public record Filter(String author, Kind kind, long[] parents) {
    public boolean matches(Activity it) {
      return (author.isEmpty() || author.equals(it.author()))
          && kind.includes(it)
          && (parents.length == 0 || Arrays.stream(parents).anyMatch(id -> it.lostAReference(id)));
    }
  }

  /** Asks for the newest entries between two TIDs, neither included. */
  @Since(6)
  @RequestId(value = 0xe5930a7fb1c4682dL, cost = Cost.QUERY)
  public record Search(long after, long before, Filter filter, int limit, boolean withNotes)
      implements Request<Found> {}

  /**
   * Newest first. It may end early, and even have none.
   *
   * @param next the {@code before} with which the search goes on, or 0 at its end
   * @param position where the log ended when the search began
   */
  public record Found(List<Noted> entries, long next, long position) {}

  /** Asks about these commits. Those that are not known are left out. */
  @Since(6)
  @RequestId(value = 0x1b6fd8427ae0c935L, cost = Cost.QUERY)
  public record Look(IdSet tids) implements Request<Found> {}
}
