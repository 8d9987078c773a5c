package winnow.gateway;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.OptionalLong;
import winnow.gateway.commit.Validation;
import winnow.ledger.CommitCalls;
import winnow.model.Topology;
import winnow.model.message.Api;

/** A request that failed for a reason that the client is told. */
public final class Refusal extends RuntimeException {
  /** Only UNAVAILABLE and FORGOTTEN leave the outcome open. A repeat cannot settle the latter. */
  public enum Code {
    INVALID,
    CONFLICT,
    DANGLING_REFERENCE,
    RECLAIMED,
    SNAPSHOT_TOO_OLD,
    TOO_LARGE,
    UNAVAILABLE,
    EXPIRED,
    FORGOTTEN
  }

  private final Code code;
  private final long[] ids;
  private final long recovery;
  private final String advice;

  public Refusal(Code code, String message, long... ids) {
    this(0, code, message, "", ids);
  }

  private Refusal(long recovery, Code code, String fact, String advice, long... ids) {
    super(fact, null, false, false);
    this.advice = advice;
    this.recovery = recovery;
    this.code = code;
    this.ids = ids;
  }

  /** Adds what to do with the command. The page offers buttons instead, and shows only the fact. */
  public Refusal advising(String withTheCommand) {
    return new Refusal(recovery, code, fact(), ". " + withTheCommand, ids);
  }

  public String fact() {
    return String.valueOf(super.getMessage());
  }

  @Override
  public String getMessage() {
    return fact() + advice;
  }

  /** For a read past its limit, which a gateway with a small heap lowers. */
  public static Refusal readOver(long maxBytes) {
    return new Refusal(
        Code.TOO_LARGE,
        "these objects are over %d MiB together; read fewer at a time, with the same \"at\"%s"
            .formatted(
                maxBytes >> 20,
                maxBytes < Api.MAX_READ_BYTES ? ", or raise this gateway's memory-mib" : ""));
  }

  /** For a TID of another database, or one that a recovery of the ledger has undone. */
  public static Refusal ofLostHistory(long tid) {
    return new Refusal(
        Code.SNAPSHOT_TOO_OLD,
        (tid == 0 ? "the request" : "TID " + tid)
            + " is of a history that this database does not have. Drop what you have cached, and go on from the TID of a new read");
  }

  /** For the finish of a transaction that was prepared before the forced recovery at this TID. */
  public static Refusal unconfirmed(long recovery) {
    return new Refusal(
        recovery,
        Code.FORGOTTEN,
        "this transaction is prepared, but a forced recovery may have lost its abort. If it is still to commit, send a finish with \"recovery\": \"%d\" within its lease"
            .formatted(recovery),
        "");
  }

  public static Refusal expired() {
    return new Refusal(
        Code.EXPIRED,
        "this requestId was aborted, or its lease ended, or it was finished without being prepared. Nothing was stored. Begin again with a new requestId");
  }

  public static Refusal locked(long[] ids) {
    return new Refusal(
        Code.CONFLICT,
        "object "
            + ids[0]
            + " stayed locked by another transaction, which the status lists; read it again, and use a new requestId",
        ids);
  }

  /** For a commit that would pass now, had an attempt at it not been refused. */
  public static Refusal repeated(CommitCalls.Ground ground, long... ids) {
    return new Refusal(
        switch (ground) {
          case ID_NOT_GIVEN, ID_REUSED, PART_MISSING -> Code.INVALID;
          case DANGLING_REFERENCE -> Code.DANGLING_REFERENCE;
          case FUTURE_VERSION, LOCKED -> Code.CONFLICT;
          case TOO_LARGE -> Code.TOO_LARGE;
          case TOO_OLD -> Code.FORGOTTEN;
        },
        switch (ground) {
          case PART_MISSING ->
              "a part was not staged under this requestId, or a recovery has lost it; stage all parts again under a new requestId";
          case TOO_OLD ->
              "it is not known whether this request has committed, since it may be over 10 minutes old or from before a restore or recovery. Sending it again will not tell, so read its objects";
          case LOCKED ->
              "this request was refused before, since an object stayed locked by another transaction; the status lists those. Send it with a new requestId or ticket";
          default ->
              "this request was refused before, and a refusal is final; if its fault has been mended, send it with a new requestId";
        },
        ids);
  }

  public Code code() {
    return code;
  }

  /** The recovery that a finish must name, if that is all that it lacks. */
  public OptionalLong recovery() {
    return recovery == 0 ? OptionalLong.empty() : OptionalLong.of(recovery);
  }

  /** The objects at fault. */
  public long[] ids() {
    return ids;
  }

  /** The message gets the first few ids. */
  public static Refusal naming(Code code, long[] ids, String message) {
    String some = Longs.join(", ", Arrays.copyOf(ids, Math.min(ids.length, 8)));
    return new Refusal(
        code,
        message + ": " + some + (ids.length > 8 ? " and " + (ids.length - 8) + " more" : ""),
        Arrays.copyOf(ids, Math.min(ids.length, Validation.MAX_IDS_NAMED)));
  }

  static void requireVersion(Topology topology, int clusterVersion, String what) {
    if (topology.clusterVersion() < clusterVersion) {
      throw new Refusal(
          Code.INVALID, what + " needs a finalized upgrade; see 'winnow upgrade --finalize'");
    }
  }
}
