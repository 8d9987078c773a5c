package winnow.model.message;

import java.util.Arrays;
import java.util.List;

/** How collectors learn the sweep limit and its approvals, and say what waits for one. */
public final class LimitCalls {
  /** A partition repeats what waits this often, and the ledger forgets what is not repeated. */
  public static final long POLL_MS = 1_000;

  private LimitCalls() {}

  public record GetTerms(List<Waiting> waiting) implements Request<Terms> {}

  /** A commit that left more orphans than the limit allows. */
  public record Waiting(long commit, long objects) {}

  /**
   * What may be reclaimed without asking.
   *
   * @param limit the most orphans that one commit may leave
   * @param mayBind false if the whole database has no more objects than that
   * @param approved commits whose orphans may go however many they are
   */
  public record Terms(long limit, boolean mayBind, long[] approved) {
    public boolean approves(long commit) {
      return Arrays.stream(approved).anyMatch(each -> each == commit);
    }

    public boolean allows(long commit, long objects) {
      return objects <= limit || approves(commit);
    }
  }
}
