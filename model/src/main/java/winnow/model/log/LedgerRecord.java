package winnow.model.log;

import java.util.ArrayList;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.Standby;
import winnow.model.SweepLimit;
import winnow.model.Token;
import winnow.model.Topology;
import winnow.model.codec.Codec;
import winnow.model.codec.Since;
import winnow.model.codec.Tag;
import winnow.model.message.Api;
import winnow.model.message.DetachCalls;
import winnow.model.message.InUseCalls;

/** A record that changes only the ledger's own state. No partition receives it. */
public sealed interface LedgerRecord extends LogRecord {
  /** Every id below {@code nextId} has been handed out, or skipped for good. */
  @Tag(40)
  record Allocate(long nextId) implements LedgerRecord {}

  /** Ids go on from here, since another history may have given those below. */
  @Tag(63)
  record SkipIds(long nextId, long wallMicros) implements LedgerRecord {}

  /**
   * No attempt at this request is taken any more.
   *
   * @param ground numbers the client's error
   * @param atFault at most one of the objects that the refusal named
   * @param lasts whether it is never forgotten, since the request may have no date
   */
  @Tag(61)
  record Refused(RequestKey request, int ground, @Since(5) long[] atFault, @Since(5) boolean lasts)
      implements LedgerRecord {}

  /**
   * A transaction that is checked and holds its locks. It ends with an {@link Aborted}, or with its
   * {@code commit} as a record of its own. Times are on the log's clock.
   *
   * @param locked the written ids, and then the checked
   * @param kept ascending: all that it writes, checks, links or unlinks. No sweep may seal them
   * @param listBytes the room that a store needs for the lists that it edits, or 0 if not recorded
   * @param parts the names of all that was staged under its id, if it {@link #namesItsParts}
   */
  @Tag(64)
  record Prepared(
      String requestId,
      Commit commit,
      long[] locked,
      long[] kept,
      long sinceMs,
      long untilMs,
      @Since(5) long listBytes,
      @Since(5) long[] parts)
      implements LedgerRecord {
    Prepared withoutBodies() {
      return new Prepared(
          requestId, commit.withoutBodies(), locked, kept, sinceMs, untilMs, listBytes, parts);
    }

    /** False if it was prepared below cluster version 5. */
    public boolean namesItsParts() {
      return listBytes != 0;
    }

    /** About as many bytes as its record takes. */
    public long bytes() {
      return 2L * requestId.length()
          + commit.bytes()
          + (long) Long.BYTES * (locked.length + kept.length);
    }
  }

  /**
   * One part of a transaction, which the content of {@code request} names, as a {@link
   * PartContent}. All parts under a request id share a lease. They go when it is aborted, or once
   * the stores have its commit.
   */
  @Tag(108)
  record Staged(RequestKey request, Amount amount, byte[] content, long sinceMs, long untilMs)
      implements LedgerRecord {
    Staged withoutBodies() {
      return new Staged(request, amount, new byte[0], sinceMs, untilMs);
    }
  }

  /**
   * What the validation of a staged part found, which the content of {@code request} names. It
   * replaces any earlier one of that part. Writes and checks that the prepare replaces are left
   * out.
   *
   * @param undo for each write of the graph
   */
  @Since(6)
  @Tag(140)
  record Validated(RequestKey request, GraphChange graph, List<Write.Splice> undo, long[] checked)
      implements LedgerRecord {
    public List<Write> writesOf(PartContent content) {
      List<Write> writes = new ArrayList<>(graph.writes());
      for (Api.Put put : content.writes()) {
        int at = writes.size();
        if (at < graph.writes() && graph.ids()[at] == put.id()) {
          byte[] body = put.body();
          writes.add(
              new Write(put.id(), graph.creates(at), put.refs(), undo.get(at), body.length, body));
        }
      }
      return writes;
    }

    /** It takes the place of the part's validation, and so frees that one's memory. */
    public static Validated ofNothing(RequestKey part) {
      return new Validated(part, GraphChange.of(List.of()), List.of(), new long[0]);
    }

    Validated withoutContent() {
      return ofNothing(request);
    }

    /** About what it takes in memory. */
    public long bytes() {
      return graph.bytes()
          + (long) Long.BYTES * checked.length
          + undo.stream().mapToLong(it -> 48 + Write.bytes(it.middle(), 0)).sum();
    }
  }

  /**
   * A staged or prepared transaction's lease now ends at this reading of the log's clock.
   *
   * @param pausedMs more time that does not count toward the longest lease
   */
  @Tag(65)
  record Renewed(RequestKey request, long untilMs, @Since(5) long pausedMs)
      implements LedgerRecord {}

  /**
   * Nothing commits under this request id any more, whether it was prepared or not.
   *
   * @param lasts as in {@link Refused}
   */
  @Tag(66)
  record Aborted(RequestKey request, @Since(5) boolean lasts) implements LedgerRecord {}

  /** Some node has been in a part of this term that the log lacks, and reclaiming was paused. */
  @Tag(62)
  record LostTerm(long id) implements LedgerRecord {}

  @Tag(41)
  record Placement(Topology topology) implements LedgerRecord {}

  /** The log may go up to {@code stores}; its references must stay above {@code index}. */
  @Tag(42)
  record Cut(long stores, long index) implements LedgerRecord {}

  /**
   * Keeps the floor from passing {@code floor} until the log's clock reaches {@code untilMs}.
   *
   * @param oldestSnapshot the last commit at or below {@code floor}
   * @param fromTid whether orphans below {@code floor} still go. Otherwise nothing is reclaimed
   */
  @Tag(43)
  record Hold(
      String name,
      long floor,
      long untilMs,
      @Since(2) long oldestSnapshot,
      @Since(2) boolean fromTid)
      implements LedgerRecord {}

  /** Ends one pause, while others still stand. */
  @Tag(90)
  record EndPause(long id) implements LedgerRecord {}

  /**
   * An operator's order was carried out, by records in the same batch.
   *
   * @param nonce from the order's ticket
   * @param tid what the operator is told, or 0 if the order was refused
   * @param effect names what it did, so that an older order does not undo it
   * @param content a hash of the order, or 0 if an earlier release carried it out
   * @param author the name of the token that gave it, or empty
   */
  @Tag(91)
  record Ordered(
      long nonce, long tid, String effect, @Since(3) long content, @Since(6) String author)
      implements LedgerRecord {}

  /** It takes the place of any token with its name. */
  @Since(6)
  @Tag(190)
  record AddToken(Token token) implements LedgerRecord {}

  @Since(6)
  @Tag(191)
  record RevokeToken(String name) implements LedgerRecord {}

  /**
   * A revocation may be lost. So no token that was added below this TID holds until added again.
   */
  @Since(6)
  @Tag(192)
  record SuspendTokens(long below) implements LedgerRecord {}

  @Tag(44)
  record ReleaseHold(String name) implements LedgerRecord {}

  @Tag(45)
  record SetGrace(long graceMs) implements LedgerRecord {}

  /**
   * The orphans of a commit that is past the limit wait for approval, or for a higher limit.
   * Earlier releases wrote only {@code objects}.
   */
  @Tag(46)
  record SetSweepLimit(long objects, @Since(4) List<SweepLimit> rule) implements LedgerRecord {
    public SetSweepLimit(SweepLimit limit) {
      this(0, List.of(limit));
    }

    public SweepLimit limit() {
      return rule.isEmpty() ? SweepLimit.ofStored(objects) : rule.getFirst();
    }
  }

  @Tag(76)
  record ApproveOrphans(long commit) implements LedgerRecord {}

  /**
   * Asks the operator about a commit's orphans, as a verdict does, or adds tops to that question.
   * Until the commit is approved, the gate lets no set hold one of them.
   */
  @Tag(77)
  record AskApproval(long commit, long objects, IdSet tops, @Since(4) long reachable)
      implements LedgerRecord {
    public static AskApproval of(JudgeRecord.Size size) {
      return new AskApproval(size.commit(), size.objects(), new IdSet(), size.reachable());
    }

    public JudgeRecord.Size size() {
      return new JudgeRecord.Size(commit, objects, reachable);
    }
  }

  /**
   * How many orphans of a question's commit are left. It ends with the last.
   *
   * @param topsAreBack whether each top has been reachable again. Only what is left then counts for
   *     the limit
   */
  @Tag(51)
  record Recount(long commit, long left, boolean topsAreBack) implements LedgerRecord {}

  /** Every pending commit that is past the limit which was set at this TID has been asked about. */
  @Tag(52)
  record LimitReviewed(long limitSetAt) implements LedgerRecord {}

  /**
   * An undo or a relink found no room on the disks. Until the log's clock reads {@code untilMs},
   * windows run only while there is room for so many bytes.
   */
  @Since(5)
  @Tag(56)
  record RescueRefused(long bytes, long untilMs) implements LedgerRecord {
    public static final RescueRefused NONE = new RescueRefused(0, 0);

    public long bytesAt(long clockMs) {
      return clockMs < untilMs ? bytes : 0;
    }
  }

  /**
   * A commit found no room on the disks, and would have linked these orphans. See {@code
   * RefusedLinks}.
   *
   * @param unseen whether it was only a step of some work, which may link any orphan later
   * @param bytes the room that it needs, or 0 if that is not known
   */
  @Since(6)
  @Tag(120)
  record LinksRefused(IdSet ids, boolean unseen, @Since(7) long bytes) implements LedgerRecord {}

  /**
   * Of the commits after one TID and through another, only these still have orphans.
   *
   * @param builtAt the marker of the build whose index says so, or 0
   */
  @Since(5)
  @Tag(53)
  record DetachesLeft(long builtAt, long after, long through, IdSet commits)
      implements LedgerRecord {}

  /**
   * Marks of the commits from before cluster version 5. The last such record has none.
   *
   * @param builtAt the marker of the build whose index has them, or 0
   */
  @Since(5)
  @Tag(54)
  record CopiedMarks(long builtAt, List<Group> groups) implements LedgerRecord {
    /** Some of one commit's orphans. */
    public record Group(JudgeRecord.Size size, boolean isMadeUp, JudgeRecord.Orphans orphans) {}
  }

  /** These tops of a question are reachable again, or reclaimed. */
  @Tag(78)
  record WithdrawQuestion(long commit, IdSet tops) implements LedgerRecord {}

  /** What the status says of detached objects. No decision depends on it. */
  @Tag(57)
  record Detached(DetachCalls.Summary summary) implements LedgerRecord {}

  /** Only release 0.2.0 wrote it. */
  @Tag(83)
  record InUse(List<InUseCalls.Seen> sets) implements LedgerRecord {}

  /**
   * How far the slowest index partition has come, so that a new leader knows it with every
   * collector down. The clock readings are as in a heartbeat.
   *
   * @param purgedMs the same for the stores' freeing of space, or 0 if it is not known
   * @param erasedMs the same for their erasure
   * @param undatedMs since when a running store has had files that it cannot date, or 0
   */
  @Tag(47)
  record Analysed(
      long position,
      long clockMs,
      long settledMs,
      @Since(3) long purgedMs,
      @Since(3) long erasedMs,
      @Since(7) long undatedMs)
      implements LedgerRecord {}

  /** The audit at {@code tid} ran to its end. {@code findings} is empty if it was clean. */
  @Tag(48)
  record Audited(String findings, @Since(2) long tid) implements LedgerRecord {}

  /**
   * The index must be built from the stores. Sweeps are refused until it has been.
   *
   * @param only if it has any, the other partitions are sound
   */
  @Tag(49)
  record WantRebuild(String reason, @Since(6) IdSet only) implements LedgerRecord {
    public WantRebuild(String reason) {
      this(reason, new IdSet());
    }
  }

  /**
   * The index that was begun at {@code marker} is whole, and its old garbage is marked and queued.
   *
   * @param base the TID from which it replayed the commits; 0 if an earlier release built it
   */
  @Tag(50)
  record Rebuilt(long marker, @Since(4) long base) implements LedgerRecord {}

  /**
   * A collector claims the build at this marker. Of the claims that count the same number of
   * takeovers, only the first has any effect.
   *
   * @param owner a random name for that collector's turn
   * @param written the owner says that every partition has a written copy
   */
  @Since(5)
  @Tag(117)
  record ClaimBuild(long marker, long owner, int takeovers, boolean written)
      implements LedgerRecord {}

  /**
   * The index was seen to be wrong. It stays so until one has been built from a later marker.
   *
   * @param storesFirst whether a build has been tried, and the stores must be mended before another
   */
  @Tag(75)
  record IndexFault(long seenAt, String reason, boolean storesFirst) implements LedgerRecord {}

  /**
   * How far a continuous backup has got.
   *
   * @param backup tells its folder from that of any other
   * @param tid the newest that it can restore, or 0
   * @param position it lacks no commit up to here. With no TID, where it began
   */
  @Tag(97)
  record BackedUp(long backup, long tid, long position, @Since(4) int newestClusterVersion)
      implements LedgerRecord {
    /** From a backup that runs this program. */
    public BackedUp(long backup, long tid, long position) {
      this(backup, tid, position, Codec.SCHEMA);
    }
  }

  /**
   * An application has declared that bodies name objects by id, so references never change alone.
   */
  @Tag(79)
  record BodiesHoldIds() implements LedgerRecord {}

  /**
   * Commits are slowed from here on, because the collectors cannot follow them.
   *
   * @param limit how many objects they may write a second, or 0 once they are no longer slowed
   * @param before how many they wrote a second when the slowing began, at {@code sinceMs}
   * @param stages a bit for each stage of collecting that fell behind
   */
  @Tag(105)
  record Slowdown(long limit, long before, long sinceMs, int stages) implements LedgerRecord {
    public static final Slowdown NONE = new Slowdown(0, 0, 0, 0);
  }

  /**
   * A node was started with this window as a setting. If none was before, and the database's window
   * is shorter, it takes this one.
   */
  @Tag(70)
  record ConfiguredGrace(long graceMs) implements LedgerRecord {}

  /**
   * How far a standby has got. The first of these makes the open import end in a standby.
   *
   * @param follower a random name for the process that may take the next step
   * @param step how many that process has taken
   */
  @Since(6)
  @Tag(181)
  record Followed(long follower, long step, Standby standby) implements LedgerRecord {}

  /** A standby becomes an open database. Like an import's Base, it counts as a commit. */
  @Since(6)
  @Tag(182)
  record Promoted(long nextId) implements LedgerRecord {}

  /** Drops every backup's last report. */
  @Tag(104)
  record ForgetBackups() implements LedgerRecord {}

  /**
   * The first record after a forced recovery. Its TID is above {@code aboveTid}, and ids go on from
   * {@code nextId}, so that none from the lost part of the log is given again.
   */
  @Tag(60)
  record Epoch(long aboveTid, long nextId) implements LedgerRecord {}
}
