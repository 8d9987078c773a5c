package winnow.model;

import java.util.List;
import java.util.stream.Stream;

/**
 * The latest terms of one history of the log, oldest first.
 *
 * <p>Each leader draws a random id for its term. A ledger that is forced back, or restored from a
 * copy, goes on with a new leader, so two histories always part where a term begins.
 */
public record Lineage(List<Term> terms) {
  public static final Lineage NONE = new Lineage(List.of());

  private static final int MOST_TERMS = 64;

  /** One leader's part of the log, which follows the TID {@code after}. */
  public record Term(long id, long after) {
    public static final Term NONE = new Term(0, 0);
  }

  public Term newest() {
    return terms.isEmpty() ? Term.NONE : terms.getLast();
  }

  /** Ignores the term of an earlier release, which has no id. */
  public Lineage with(Term term) {
    if (term.id() == 0) {
      return this;
    }
    int forgotten = terms.size() < MOST_TERMS ? 0 : 1;
    return new Lineage(Stream.concat(terms.stream().skip(forgotten), Stream.of(term)).toList());
  }

  public boolean has(long term) {
    return terms.stream().anyMatch(each -> each.id() == term);
  }

  /** The id of the term that gave the TID, or 0 if it is from before all of these. */
  public long termOf(long tid) {
    for (Term term : terms.reversed()) {
      if (term.after() < tid) {
        return term.id();
      }
    }
    return 0;
  }

  /** Whether this history, which reaches the TID {@code end}, went through the position. */
  public boolean passed(Position position, long end) {
    return position.tid() <= end
        && (position.term() == 0 || has(position.term()))
        && !contradicts(position, end);
  }

  /**
   * Whether the position is surely of another history.
   *
   * @param knownThrough the list has every term up to this TID. A later one may yet be added
   */
  public boolean contradicts(Position position, long knownThrough) {
    if (terms.isEmpty() || position.tid() <= terms.getFirst().after()) {
      return false;
    }
    // A database's founding records come before its first term's, and so have no term.
    if (position.term() == 0 && terms.getFirst().after() == 0) {
      return false;
    }
    long end = Long.MAX_VALUE;
    for (Term term : terms.reversed()) {
      if (term.id() == position.term()) {
        return position.tid() > end;
      }
      end = term.after();
    }
    return position.term() == 0 || position.tid() <= knownThrough;
  }
}
