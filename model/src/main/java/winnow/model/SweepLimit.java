package winnow.model;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How much one commit may orphan before its orphans wait for an operator's approval.
 *
 * @param amount objects, or millionths of those that were reachable before the commit
 */
public record SweepLimit(Kind kind, long amount) {
  /** The order is stored. */
  public enum Kind {
    /** Half a billion objects, or else both a million and nine tenths of the database. */
    DEFAULT,
    OBJECTS,
    SHARE
  }

  public static final SweepLimit DEFAULT = new SweepLimit(Kind.DEFAULT, 0);
  public static final String FORMS =
      "a sweep limit is a number of objects from 1 up, a share from 0.0001% to 100%, or 'default'";

  private static final long MILLION = 1_000_000;
  private static final long DEFAULT_OBJECTS = 500 * MILLION;
  private static final long DEFAULT_SHARE = 900_000;
  private static final int PERCENT_DIGITS = 4;
  private static final Pattern PERCENT = Pattern.compile("([0-9]{1,3}(?:\\.[0-9]{1,4})?) ?%");

  public static SweepLimit ofObjects(long objects) {
    return new SweepLimit(Kind.OBJECTS, objects);
  }

  /** Earlier releases stored only a number, and theirs for the default. */
  public static SweepLimit ofStored(long objects) {
    return objects == DEFAULT_OBJECTS ? DEFAULT : ofObjects(objects);
  }

  /** Reads what {@link #toString} writes. */
  public static Optional<SweepLimit> parse(String text) {
    Matcher percent = PERCENT.matcher(text);
    SweepLimit limit = text.equalsIgnoreCase("default") ? DEFAULT : ofObjects(0);
    if (percent.matches()) {
      long share = new BigDecimal(percent.group(1)).movePointRight(PERCENT_DIGITS).longValue();
      limit = new SweepLimit(Kind.SHARE, share);
    } else if (text.matches("[0-9]{1,19}")) {
      limit = ofObjects(Long.parseUnsignedLong(text));
    }
    return Optional.of(limit).filter(SweepLimit::isValid);
  }

  public boolean isValid() {
    return kind == Kind.DEFAULT || (amount >= 1 && (kind == Kind.OBJECTS || amount <= MILLION));
  }

  /** Whether a commit that orphans so many of so many reachable objects must be approved. */
  public boolean isPassedBy(long objects, long reachable) {
    return objects > mostAmong(reachable);
  }

  /** The most that a commit may orphan, if so many objects were reachable before it. */
  public long mostAmong(long reachable) {
    return switch (kind) {
      case DEFAULT -> Math.clamp(shareOf(reachable, DEFAULT_SHARE), MILLION, DEFAULT_OBJECTS);
      case OBJECTS -> amount;
      case SHARE -> shareOf(reachable, amount);
    };
  }

  /** For a share: among how many reachable objects a commit may orphan so many. */
  long leastReachableFor(long objects) {
    return Math.ceilDiv(objects * MILLION, amount);
  }

  /** The number for programs that know no shares. The default's is its upper bound. */
  public long asObjects(long reachable) {
    return kind == Kind.DEFAULT ? DEFAULT_OBJECTS : mostAmong(reachable);
  }

  /** Whether it is at least as strict as the other, in a database of any size. */
  public boolean lowers(SweepLimit other) {
    return equals(other)
        || (kind == other.kind && amount <= other.amount)
        || (kind == Kind.OBJECTS && other.kind == Kind.DEFAULT && amount <= MILLION);
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DEFAULT -> "default";
      case OBJECTS -> Long.toString(amount);
      case SHARE ->
          BigDecimal.valueOf(amount, PERCENT_DIGITS).stripTrailingZeros().toPlainString() + "%";
    };
  }

  private static long shareOf(long objects, long millionths) {
    return objects / MILLION * millionths + objects % MILLION * millionths / MILLION;
  }
}
