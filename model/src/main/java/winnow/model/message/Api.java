package winnow.model.message;

import java.util.List;
import winnow.model.HistoryId;

/** The requests and replies of the public interface, apart from any transport. */
public final class Api {
  public static final int MAX_IDS = 1_000_000;
  public static final int MAX_READ_IDS = 10_000;
  public static final long MAX_READ_BYTES = 128L << 20;

  public static final int MAX_REFERENT_BYTES = 2 << 20;

  /** Writes, and separately checks, in one commit. */
  public static final int MAX_WRITES = 100_000;

  public static final int MAX_REFS = 1_000_000;

  /** A commit's bodies, plus 8 bytes for each reference. */
  public static final long MAX_COMMIT_BYTES = 32L << 20;

  /** The references in the versions that one commit replaces. */
  public static final long MAX_REPLACED_REFS = 4_000_000;

  /**
   * The parts that a node holds at once may have the bytes, writes and checks of so many commits.
   */
  public static final int COMMITS_IN_PARTS = 2;

  public static final int MAX_PARTS = 4_096;

  /** Of a transaction in parts, whose bodies no node holds together. */
  public static final long MAX_TRANSACTION_BYTES = 2L << 30;

  /** Its writes, and as many checks. */
  public static final int MAX_TRANSACTION_WRITES = 2_500_000;

  public static final int MAX_REQUEST_ID_CHARS = 1_000;
  public static final int MAX_METADATA_BYTES = 64 << 10;

  /** Commits, or versions, in one page of a list. */
  public static final int MAX_LISTED = 1_000;

  /** A page of a list ends with the entry that brings its metadata to this size. */
  public static final int LISTED_METADATA_BYTES = 1 << 20;

  public static final int MAX_RELINKED = 1_000;
  public static final int MAX_REFERRERS = 100_000;

  public static final int MAX_CHANGES = 100_000;
  public static final int MAX_WAIT_MS = 60_000;

  public static final int DEFAULT_LEASE_MS = 30_000;

  /** A prepared transaction's whole life, with all renewals. */
  public static final int MAX_LEASE_MS = 300_000;

  private Api() {}

  /** Replaces the object that has this version; version 0 creates it. */
  public record Put(long id, long version, long[] refs, byte[] body) {}

  /** Appends each of {@code add} that the object lacks, then removes each of {@code drop}. */
  public record Edit(long id, long[] add, long[] drop) {}

  /** An object that must still have this version; version 0 means that it must not exist yet. */
  public record Check(long id, long version) {}

  /**
   * A request whose id begins with this may also create the ids below the first that is handed out,
   * since another database's objects must keep theirs.
   */
  public static final String OWN_IDS_PREFIX = "own-ids/";

  /**
   * What a client asks to commit.
   *
   * @param after a TID that had committed before the first attempt was sent, or 0
   * @param author the name of its token, or empty. A repeat may come with another
   */
  public record Transaction(
      String requestId,
      List<Put> writes,
      List<Edit> edits,
      List<Check> checks,
      byte[] metadata,
      long after,
      String author) {
    public Transaction(
        String requestId,
        List<Put> writes,
        List<Edit> edits,
        List<Check> checks,
        byte[] metadata,
        long after) {
      this(requestId, writes, edits, checks, metadata, after, "");
    }

    public Transaction(
        String requestId, List<Put> writes, List<Edit> edits, List<Check> checks, byte[] metadata) {
      this(requestId, writes, edits, checks, metadata, 0);
    }

    public Transaction(String requestId, List<Put> writes, List<Check> checks, byte[] metadata) {
      this(requestId, writes, List.of(), checks, metadata);
    }

    public Transaction(String requestId, List<Put> writes, List<Check> checks) {
      this(requestId, writes, checks, new byte[0]);
    }

    public Transaction sentAfter(long tid) {
      return new Transaction(requestId, writes, edits, checks, metadata, tid, author);
    }

    public Transaction sentBy(String name) {
      return new Transaction(requestId, writes, edits, checks, metadata, after, name);
    }
  }

  /** How long a transaction stays prepared, and whether its locks also outlast a conflict. */
  public record Lease(long ms, boolean keepLocks) {}

  /** A part that is kept, and how long the lease of its transaction now lasts. */
  public record Staged(long part, long remainingMs) {}

  /** The answer to a request to prepare. */
  public sealed interface Vote {}

  public record Prepared(long remainingMs) implements Vote {}

  /** It has committed. */
  public record Finished(long tid) implements Vote {}

  /** It is not prepared, since these objects have other versions. It keeps its locks. */
  public record Conflicts(long[] ids) implements Vote {}

  /**
   * What a fetch brings along: so many objects of so many bytes together, but none that is larger
   * than {@code largest} or is in {@code skip}.
   */
  public record Referents(long objects, long bytes, long largest, long[] skip) {
    public static final Referents NONE = new Referents(0, 0, 0, new long[0]);
  }

  public record Fetch(long[] ids, long at, HistoryId history, Referents referents) {}

  public record Snapshot(long tid, List<StoreCalls.Stored> objects) {}

  public record ListedCommit(long tid, int writes, byte[] metadata) {}

  /** Newest first. {@code tid} is the newest commit of all. */
  public record CommitList(long tid, List<ListedCommit> commits) {}

  /** An object's versions as of {@code tid}, and for each the metadata of its commit. */
  public record VersionList(long tid, StoreCalls.Versions found, List<byte[]> metadata) {}

  /**
   * An operator's wish to take back the commit at {@code tid}.
   *
   * @param linksOnly whether to put back just the references that it dropped
   * @param despiteLaterWork lets a whole undo detach whatever it may. An undo of links then leaves
   *     out those that a later commit dropped again
   */
  public record Undo(long tid, boolean linksOnly, boolean despiteLaterWork) {}

  /**
   * The commit that undid another, and the objects that it wrote.
   *
   * @param reclaimed those that the other wrote or unlinked, and that are past restoring
   * @param skipped those whose references it left out for the sake of later commits
   * @param inBoth those that the other moved, and that are now in their old and their new places
   * @param incomplete whether this is a repeat that comes too late to know those objects
   */
  public record Undone(
      long tid,
      long[] written,
      long[] reclaimed,
      long[] skipped,
      long[] inBoth,
      boolean incomplete) {}

  /**
   * What an undo would do. See {@link Undone}.
   *
   * @param unlinked those that would go to the trash, unless something else links them
   * @param linked those to which it would put a reference back
   */
  public record UndoPlan(
      long[] written,
      long[] reclaimed,
      long[] unlinked,
      long[] skipped,
      long[] inBoth,
      long[] linked) {
    public Undone madeAt(long tid) {
      return new Undone(tid, written, reclaimed, skipped, inBoth, false);
    }
  }
}
