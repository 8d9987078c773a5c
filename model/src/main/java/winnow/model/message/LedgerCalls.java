package winnow.model.message;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.model.Position;
import winnow.model.codec.Since;
import winnow.model.log.LogRecord;

/** What any node may ask the ledger's leader. Other members answer "unavailable". */
public final class LedgerCalls {
  private LedgerCalls() {}

  /**
   * Appends a {@link CollectorRecord}, a Marker, a Pause, or a record of the audit or of bootstrap.
   * A repeated request may append it again.
   *
   * @param from where the copy stood that worked the record out, if one did
   */
  @RequestId(value = 0x72056c9220b4348bL, cost = Cost.PROMPT)
  public record Submit(LogRecord record, Position from) implements Request<Outcome> {
    public Submit(LogRecord record) {
      this(record, Position.START);
    }
  }

  /** Appends a Marker, and refuses if the index was not whole there. */
  @RequestId(value = 0xeff298ab5c06f84cL, cost = Cost.PROMPT)
  public record MarkWholeIndex() implements Request<Outcome> {}

  /** Asks where the log ends. The answer covers all that was acknowledged before the question. */
  @RequestId(value = 0x070a12645cdee5aeL, cost = Cost.PROMPT)
  public record GetNewest() implements Request<Newest> {}

  /**
   * The end of the log.
   *
   * @param position the newest record of any kind
   * @param lastCommit the newest commit
   * @param nextId the lowest id that has not been handed out
   * @param analysed every index partition has been seen at this position
   * @param sinceAuditMs how long ago, on the log's clock, the last audit ended
   * @param rebuilding whether the index has yet to be built from the stores
   * @param rebuildMarker where the present attempt at that began, or 0
   * @param term the id of the term that {@code position} is in
   * @param idOnTheLine where the {@link winnow.model.IdLine} is at {@code position}, and at least
   *     {@code nextId}. A backup or an export keeps this as its next id
   */
  public record Newest(
      long position,
      long lastCommit,
      long oldestSnapshot,
      long nextId,
      long analysed,
      long sinceAuditMs,
      boolean rebuilding,
      long rebuildMarker,
      long term,
      long idOnTheLine) {
    public Position end() {
      return new Position(position, term);
    }
  }

  /**
   * Asks whether all that was read at these positions belongs to the database as it is now. Whoever
   * puts several answers together asks this after the last of them.
   */
  @RequestId(value = 0x202b999b66eb5be5L, cost = Cost.PROMPT)
  public record Verify(List<Position> positions) implements Request<Continuity> {}

  /** The answer to a {@link Verify}. */
  public enum Continuity {
    /** The log has passed through every one. */
    KEPT,
    /** One is of a history that a forced recovery or a restore of the ledger has left behind. */
    LOST,
    /** An import is under way, or ended after one of them. It makes objects without commits. */
    IMPORTED
  }

  /** Asks where the log ended when its clock showed this, or where it ends now if that is later. */
  @RequestId(value = 0x0aeffeaff9943b9cL, cost = Cost.PROMPT)
  public record GetMoment(long clockMs) implements Request<Moment> {
    public static final GetMoment NOW = new GetMoment(Long.MAX_VALUE);
  }

  /**
   * A position, and the log's clock there. In the past it may be a little before what was asked.
   */
  public record Moment(long position, long clockMs) {}

  /** Asks how long ago the log passed this TID, on its own clock. */
  @RequestId(value = 0xeefa05875e4ce406L, cost = Cost.PROMPT)
  public record GetAge(long tid) implements Request<Age> {}

  /** It may be up to a tenth too low or, if it is not {@code known}, any amount. */
  public record Age(long ageMs, boolean known) {}

  /** Asks how many open prepared transactions this leader has spared members of a set for. */
  @Since(5)
  @RequestId(value = 0x3d8a61f7c20b94e5L, cost = Cost.PROMPT)
  public record CountKeepers(long sweep) implements Request<Keepers> {}

  public record Keepers(int transactions) {}

  /** Asks how much is left of the windows that began at these TIDs. */
  @RequestId(value = 0x69b606e465ac1e0fL, cost = Cost.READ)
  public record GetWindows(long[] tids) implements Request<Windows> {}

  /** In the order of the question. Holds are not counted. */
  public record Windows(long[] leftMs) {}

  /** A node's own heartbeat, or those that a relay has gathered. The first one joins a node. */
  @RequestId(value = 0x070feee0421ca942L, cost = Cost.PROMPT)
  public record Heartbeats(List<String> counterNames, List<PackedHeartbeat> packed)
      implements Request<Request.Done> {
    public static Heartbeats of(List<Heartbeat> beats) {
      Map<String, Integer> positions = new LinkedHashMap<>();
      List<PackedHeartbeat> packed =
          beats.stream().map(beat -> PackedHeartbeat.of(beat, positions)).toList();
      return new Heartbeats(List.copyOf(positions.keySet()), packed);
    }

    public List<Heartbeat> heartbeats() {
      return packed.stream().map(beat -> beat.unpack(counterNames)).toList();
    }
  }
}
