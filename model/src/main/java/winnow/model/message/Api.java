package winnow.model.message;

import java.util.List;

/** The requests and replies of the public interface, apart from any transport. */
public final class Api {
  public static final int MAX_IDS = 1_000_000;
  public static final int MAX_READ_IDS = 10_000;
  public static final long MAX_READ_BYTES = 128L << 20;

  /** Writes, and separately checks, in one commit. */
  public static final int MAX_WRITES = 100_000;

  public static final int MAX_REFS = 1_000_000;

  /** A commit's bodies, plus 8 bytes for each reference. */
  public static final long MAX_COMMIT_BYTES = 32L << 20;

  /** The references in the versions that one commit replaces. */
  public static final long MAX_REPLACED_REFS = 4_000_000;

  public static final int MAX_REQUEST_ID_CHARS = 1_000;
  public static final int MAX_REFERRERS = 100_000;

  public static final int MAX_CHANGES = 100_000;
  public static final int MAX_WAIT_MS = 60_000;

  private Api() {}

  /** Replaces the object that has this version; version 0 creates it. */
  public record Put(long id, long version, long[] refs, byte[] body) {}

  /** An object that must still have this version; version 0 means that it must not exist yet. */
  public record Check(long id, long version) {}

  /** The request ids of an operator's re-links begin with this. */
  public static final String RELINK_PREFIX = "relink/";

  public record Transaction(String requestId, List<Put> writes, List<Check> checks) {}

  public record Snapshot(long tid, List<StoreCalls.Stored> objects) {}
}
