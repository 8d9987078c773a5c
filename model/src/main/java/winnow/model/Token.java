package winnow.model;

/**
 * A token with a name of its own. No node stores its text.
 *
 * @param sha256 of that text, in hex
 * @param expiresAtMs the time of day at a majority of the ledger's members, or 0 for never
 */
public record Token(String name, String sha256, Access access, long expiresAtMs) {
  /**
   * The text begins so. A gateway that is out of touch with the ledger thus knows which unknown
   * tokens may be good.
   */
  public static final String PREFIX = "wnt_";

  public static final int MAX_NAME_CHARS = 64;

  public boolean hasExpiredAt(long wallMs) {
    return expiresAtMs != 0 && expiresAtMs <= wallMs;
  }
}
