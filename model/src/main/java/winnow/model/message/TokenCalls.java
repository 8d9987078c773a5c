package winnow.model.message;

import java.util.HexFormat;
import java.util.List;
import winnow.model.Token;
import winnow.model.codec.Since;

/** How a gateway keeps its copy of the named tokens current. */
public final class TokenCalls {
  private TokenCalls() {}

  /** The answer covers every change that was acknowledged before the question. */
  @Since(6)
  @RequestId(value = 0x7c21e94b05d8a3f6L, cost = Cost.PROMPT)
  public record GetChanges(long after) implements Request<Changes> {}

  /**
   * The first entries that changed after the TID, oldest first. Each replaces that of its name.
   *
   * @param checksum the sum over all of the ledger's entries. A whole copy with another sum has
   *     entries that the ledger has forgotten or lost
   * @param wallMs the ledger's time of day. The tokens that have expired by then are revoked
   * @param suspendedBelow see {@link Entry#isSuspendedBy}
   */
  public record Changes(
      List<Entry> entries, boolean more, long checksum, long wallMs, long suspendedBelow) {}

  /** A token, with the TIDs of its two orders. {@code revokedAt} is 0 until the second. */
  public record Entry(Token token, long addedAt, long revokedAt) {
    public boolean isRevoked() {
      return revokedAt != 0;
    }

    /** Whether it was revoked because its time was up, as the TID shows. */
    public boolean isRevokedAsExpired() {
      return token.hasExpiredAt(revokedAt / 1_000);
    }

    public boolean hasExpiredAt(long wallMs) {
      return isRevokedAsExpired() || token.hasExpiredAt(wallMs);
    }

    /** Whether it was added before the ledger lost orders, among which its revocation may be. */
    public boolean isSuspendedBy(long suspendedBelow) {
      return !isRevoked() && addedAt < suspendedBelow;
    }

    public long changedAt() {
      return Math.max(addedAt, revokedAt);
    }

    public long checksum() {
      return (HexFormat.fromHexDigitsToLong(token.sha256(), 0, 16) | 1) * changedAt();
    }
  }
}
