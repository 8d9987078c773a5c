package winnow.ledger.leader.commit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.ledger.PartCalls;
import winnow.model.IdSet;
import winnow.model.log.Commit;
import winnow.model.log.LedgerRecord.Validated;
import winnow.model.log.RequestKey;
import winnow.runtime.Promise;

/**
 * The parts of one transaction that have been validated since it got its locks. They stay valid for
 * as long as it holds those, since no sweep may take what they name.
 */
final class ValidatedParts {
  private record Noted(
      PartCalls.Valid valid, Validated record, PartCalls.Replaced left, Promise<Boolean> durable) {}

  /** By name, the newest in the log. */
  private final Map<Long, Noted> parts = new HashMap<>();

  private final IdSet kept = new IdSet();

  private @Nullable RequestKey request;

  /** Those that are there serve it too, if they leave out the right writes and checks. */
  void beginFor(RequestKey content) {
    request = content;
  }

  boolean areFor(RequestKey content) {
    return content.equals(request);
  }

  /** {@code left} are the part's writes and checks that were left out. */
  void add(
      PartCalls.Valid valid, Validated record, PartCalls.Replaced left, Promise<Boolean> durable) {
    parts.put(valid.name(), new Noted(valid, record.withoutUndo(), left, durable));
    keep(record);
  }

  void keep(Validated record) {
    Arrays.stream(record.graph().ids()).forEach(kept::add);
    Arrays.stream(record.graph().targets()).forEach(kept::add);
    Arrays.stream(record.checked()).forEach(kept::add);
  }

  /** All that they write, check, link or unlink. */
  IdSet kept() {
    return kept;
  }

  /** The part's validation, if it left out just what a prepare with this content replaces. */
  Optional<PartCalls.Valid> find(long name, PartCalls.Replaced own) {
    return Optional.ofNullable(parts.get(name))
        .filter(it -> it.durable().succeeded())
        .filter(it -> fits(it.record().graph().ids(), it.left().writes(), own.writes()))
        .filter(it -> fits(it.record().checked(), it.left().checks(), own.checks()))
        .map(Noted::valid);
  }

  private static boolean fits(long[] taken, IdSet left, IdSet replaced) {
    return left.without(replaced).isEmpty()
        && (replaced.isEmpty() || Arrays.stream(taken).noneMatch(replaced::contains));
  }

  boolean hasAll(Commit commit) {
    Map<Long, Commit.Part> byTid = new HashMap<>();
    parts.values().stream()
        .filter(it -> it.durable().succeeded())
        .forEach(it -> byTid.put(it.valid().part().validated(), it.valid().part()));
    return commit.parts().named().stream().allMatch(it -> it.equals(byTid.get(it.validated())));
  }
}
