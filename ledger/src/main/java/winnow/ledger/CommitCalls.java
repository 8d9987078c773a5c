package winnow.ledger;

import java.util.List;
import winnow.ledger.state.LedgerState;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.ReferenceSet;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.message.Cost;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Request;
import winnow.model.message.RequestId;

/** What gateways ask the ledger's leader on behalf of applications. */
public final class CommitCalls {
  private CommitCalls() {}

  /**
   * A commit that was valid at {@code validatedAt}.
   *
   * @param term the newest that the gateway knew before it began to validate
   * @param expected the written and the checked ids
   * @param versions the version of each of those, 0 if it did not exist
   * @param linked the older objects that gain a referrer
   * @param grows false only if it gives space back or undoes a detach, and so is taken on a full
   *     disk
   * @param rescues whether it is an operator's re-link, for which a full disk keeps room
   * @param byOperator whether it is any undo or re-link. A lock only puts those off
   * @param presumesCreates whether no store was asked about the ids that it creates
   * @param edits one for each edit. Those are the commit's last writes
   * @param after no attempt at the request was sent before this TID; 0 if the client names none
   */
  @RequestId(value = 0xff470730eb8e7b4cL, cost = Cost.PROMPT)
  public record Propose(
      Commit commit,
      long validatedAt,
      long term,
      long[] expected,
      long[] versions,
      long[] linked,
      boolean grows,
      boolean rescues,
      boolean byOperator,
      boolean presumesCreates,
      List<Premise> edits,
      long after)
      implements Request<Verdict> {
    public Propose(
        Commit commit,
        long validatedAt,
        long term,
        long[] expected,
        long[] versions,
        long[] linked,
        boolean grows) {
      this(
          commit,
          validatedAt,
          term,
          expected,
          versions,
          linked,
          grows,
          false,
          false,
          false,
          List.of(),
          0);
    }

    public Propose with(Commit other, boolean growsInAll) {
      return new Propose(
          other,
          validatedAt,
          term,
          expected,
          versions,
          linked,
          growsInAll,
          rescues,
          byOperator,
          presumesCreates,
          edits,
          after);
    }

    /** The same commit, as an operator's undo or relink. */
    public Propose asRescue() {
      return new Propose(
          commit,
          validatedAt,
          term,
          expected,
          versions,
          linked,
          /* grows= */ false,
          /* rescues= */ true,
          /* byOperator= */ true,
          presumesCreates,
          edits,
          after);
    }
  }

  /**
   * What an edit's validation relied on. It holds for later versions too, if they came from edits
   * of other ids.
   *
   * @param named all ids that the client wanted added or dropped, also where that changes nothing
   * @param room how many more references the list could take, both before and after the edit
   */
  public record Premise(long[] named, int room) {}

  /**
   * A commit that is taken only if none after {@code since} has dropped a reference to the ids.
   *
   * @param parents if there are any, then for each id, ascending, the only referrer that counts
   * @param repeatedIds if some id has several parents, the id for each parent
   */
  @RequestId(value = 0x0c081159e31104b2L, cost = Cost.PROMPT)
  public record Relink(
      Propose proposal,
      long since,
      IdSet ids,
      @Since(5) long[] parents,
      @Since(6) long[] repeatedIds)
      implements Request<Verdict> {
    public static Relink of(Propose proposal, long since, ReferenceSet watched) {
      IdSet ids = IdSet.of(watched.ids());
      long[] repeated = watched.parents().length > ids.size() ? watched.ids() : new long[0];
      return new Relink(proposal, since, ids, watched.parents(), repeated);
    }

    public ReferenceSet references() {
      return new ReferenceSet(repeatedIds.length > 0 ? repeatedIds : ids.toArray(), parents);
    }
  }

  /**
   * The request is slow to validate, so the leader should not forget what changes meanwhile. It is
   * sent every few seconds.
   *
   * @param expected as in {@link Propose}
   */
  @RequestId(value = 0xeffd743102bced0aL, cost = Cost.PROMPT)
  public record Watch(RequestKey request, long[] expected) implements Request<Request.Done> {}

  /**
   * Asks whether a request has committed, or is about to.
   *
   * @param after as in {@link Propose}
   */
  @RequestId(value = 0x034b372b5b927ab2L, cost = Cost.PROMPT)
  public record Recall(RequestKey request, @Since(5) long after) implements Request<Verdict> {
    public Recall(RequestKey request) {
      this(request, 0);
    }
  }

  /**
   * The same, but from then on no attempt at the request is taken. It is for a fault that may pass.
   *
   * @param term that of the position at which the fault was found. Another's leader only recalls
   * @param atFault the objects that the refusal names
   * @param undated whether the request may have no date, so that the refusal must last
   */
  @RequestId(value = 0x5112ab6290373234L, cost = Cost.PROMPT)
  public record Refuse(
      RequestKey request,
      Ground ground,
      long term,
      @Since(5) long[] atFault,
      @Since(5) boolean undated)
      implements Request<Verdict> {
    public Refuse(RequestKey request, Ground ground, long term, boolean undated) {
      this(request, ground, term, new long[0], undated);
    }
  }

  /** The faults that may pass. The log holds their ordinals. */
  public enum Ground {
    ID_NOT_GIVEN,
    DANGLING_REFERENCE,
    FUTURE_VERSION,
    TOO_LARGE,
    ID_REUSED,
    LOCKED,
    PART_MISSING,
    TOO_OLD
  }

  /** The ledger's answer about a request. */
  public sealed interface Verdict {}

  @Tag(0)
  public record Committed(long tid) implements Verdict {}

  /**
   * It has not committed. Whatever was validated before {@code newest} must be validated again.
   *
   * @param idsKnownFrom this leader cannot tell whether a lower id is unused
   */
  @Tag(1)
  public record NotCommitted(LedgerCalls.Newest newest, long idsKnownFrom) implements Verdict {}

  /** Its request id has committed, or is prepared, with other content. */
  @Tag(2)
  public record IdReused(long tid) implements Verdict {}

  /** It is not taken now. Another copy of the request may be taken later. */
  @Tag(3)
  public record Overloaded(String reason) implements Verdict {}

  /** Some node has too little memory for it. */
  @Tag(4)
  public record TooLarge(String reason) implements Verdict {}

  /**
   * No attempt at this very request is taken any more. On the ground {@code TOO_OLD} an earlier one
   * may have committed, and on any other none has.
   */
  @Tag(5)
  public record RefusedBefore(Ground ground, @Since(5) long[] atFault) implements Verdict {
    public RefusedBefore(Ground ground) {
      this(ground, new long[0]);
    }
  }

  /** It is prepared, and its lease has just been given or renewed. */
  @Tag(10)
  public record Leased(long remainingMs) implements Verdict {}

  /** An earlier attempt at this very request is prepared. */
  @Tag(11)
  public record PreparedBefore() implements Verdict {}

  /** Its request id was aborted. */
  @Tag(12)
  public record Aborted() implements Verdict {}

  /** It is refused for good, having waited too long for the locks on these objects. */
  @Tag(13)
  public record Locked(long[] ids) implements Verdict {}

  /** A {@link Relink} is not taken, since a reference to these objects may have been dropped. */
  @Tag(14)
  public record DroppedSince(IdSet ids) implements Verdict {}

  /** It was prepared before this forced recovery, which the finish does not name. */
  @Since(5)
  @Tag(15)
  public record Unconfirmed(long recovery) implements Verdict {}

  /**
   * Like {@link Overloaded}, for a full disk. Its gateway should send a {@link KeepLinked}.
   *
   * @param bytes the room that it needs
   */
  @Since(6)
  @Tag(18)
  public record NoRoomToLink(String reason, @Since(7) long bytes) implements Verdict {}

  /**
   * Has the leader keep the orphans that a commit would have linked, had the disks had room.
   *
   * @param unsure other objects that it would have linked, and that may be orphans too
   * @param unseen as in {@link winnow.model.log.LedgerRecord.LinksRefused}
   * @param bytes likewise
   * @param written objects that it would only have written, and that may be orphans
   */
  @Since(6)
  @RequestId(value = 0x5835edfa0d989b3dL, cost = Cost.PROMPT)
  public record KeepLinked(
      IdSet orphans, IdSet unsure, boolean unseen, @Since(7) long bytes, @Since(7) IdSet written)
      implements Request<Request.Done> {}

  /** Asks where the log ends, as {@link LedgerCalls.GetNewest} does, and about these objects. */
  @RequestId(value = 0x9bf9175567dcf6d0L, cost = Cost.PROMPT)
  public record GetChanges(long[] ids) implements Request<Changes> {}

  /**
   * The same, for a caller that proves for itself that the member which answers still leads.
   *
   * @param heard where the caller's {@link News} end
   * @param listener a random number. News that were sent to it before are left out, since they are
   *     usually on their way. A caller that has missed some takes a new number
   */
  @RequestId(value = 0x0a314dad37f32d49L, cost = Cost.PROMPT)
  public record GetUnproven(long[] ids, @Since(6) Position heard, @Since(6) long listener)
      implements Request<Unproven> {}

  /**
   * An answer that counts once enough {@code followers} to make a majority with its sender have
   * told of no later term of the consensus than {@code term}.
   */
  public record Unproven(Changes changes, long term, List<String> followers, @Since(6) News news) {}

  /**
   * The end of the log.
   *
   * @param settled for each id, a position between which and the end the object did not change
   * @param appended the newest TID given, committed or not. It stands in for {@code settled} with
   *     ids that were not named
   */
  public record Changes(
      LedgerCalls.Newest newest, long[] settled, long appended, LedgerState.Import lastImport) {}

  /**
   * Asks which of these objects were reclaimed after {@code since}. Older ones may be named too.
   */
  @RequestId(value = 0x9345e2234106acd4L, cost = Cost.PROMPT)
  public record GetReclaimed(long since, long[] ids) implements Request<Reclaimed> {}

  /**
   * The answer, as of one committed position.
   *
   * @param known false if the leader's memory does not reach back that far
   * @param which indexes into the ids asked about
   */
  public record Reclaimed(boolean known, int[] which, long oldestSnapshot) {}

  @RequestId(value = 0xe1d5698c1f43ce39L, cost = Cost.PROMPT)
  public record Allocate(long count) implements Request<Allocated> {}

  public record Allocated(long first) {}
}
