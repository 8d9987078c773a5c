package winnow.model;

import java.util.Optional;

/**
 * What a client keeps beside a TID, so that no other database or branch of the log takes that TID
 * for its own. {@link Topology#historyOf} gives one, and {@link Topology#lacks} judges it.
 *
 * @param founded the database's first TID
 * @param term the id of a term whose log has the TID, or 0 if that term has been forgotten
 */
public record HistoryId(long founded, long term) {
  /** Goes with a bare number. */
  public static final HistoryId NONE = new HistoryId(0, 0);

  private static final int RADIX = 36;
  private static final int MOST_CHARS = 27;

  public boolean isNone() {
    return founded == 0;
  }

  /** Empty for {@link #NONE}. */
  public String text() {
    return isNone() ? "" : Long.toString(founded, RADIX) + "-" + Long.toString(term, RADIX);
  }

  /** Nothing unless {@link #text} could have written it. */
  public static Optional<HistoryId> parse(String text) {
    if (text.isEmpty()) {
      return Optional.of(NONE);
    }
    int dash = text.indexOf('-');
    if (dash < 0 || text.length() > MOST_CHARS) {
      return Optional.empty();
    }
    try {
      return Optional.of(
              new HistoryId(
                  Long.parseLong(text, 0, dash, RADIX),
                  Long.parseLong(text, dash + 1, text.length(), RADIX)))
          .filter(id -> id.founded > 0 && id.term >= 0);
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }
}
