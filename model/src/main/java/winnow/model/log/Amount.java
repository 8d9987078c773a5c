package winnow.model.log;

import java.util.List;
import winnow.model.message.Api;

/** How much a transaction, or a part of one, holds. Its bytes count 8 for each reference. */
public record Amount(long bytes, long refs, long writes, long checks) {
  public static final Amount NONE = new Amount(0, 0, 0, 0);

  public static Amount of(Api.Transaction transaction) {
    List<Api.Put> puts = transaction.writes();
    return new Amount(
        puts.stream().mapToLong(put -> Write.bytes(put.refs(), put.body().length)).sum(),
        puts.stream().mapToLong(put -> put.refs().length).sum(),
        puts.size(),
        transaction.checks().size());
  }

  public Amount plus(Amount other) {
    return new Amount(
        bytes + other.bytes, refs + other.refs, writes + other.writes, checks + other.checks);
  }

  public Amount max(Amount other) {
    return new Amount(
        Math.max(bytes, other.bytes),
        Math.max(refs, other.refs),
        Math.max(writes, other.writes),
        Math.max(checks, other.checks));
  }
}
