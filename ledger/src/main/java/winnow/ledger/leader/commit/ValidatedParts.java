package winnow.ledger.leader.commit;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.ledger.PartCalls;
import winnow.model.IdSet;
import winnow.model.log.Commit;
import winnow.model.log.GraphChange;
import winnow.model.log.LedgerRecord.Validated;
import winnow.model.log.RequestKey;
import winnow.runtime.Promise;

/**
 * The parts of one transaction that have been validated since it got its locks. They stay valid for
 * as long as it holds those, since no sweep may take what they name.
 */
final class ValidatedParts {
  /**
   * @param checkedFor the content for which it was validated, if it has checks. They are not kept,
   *     since nothing bounds those of all transactions together
   */
  private record Noted(
      PartCalls.Valid valid,
      long[] written,
      @Nullable RequestKey checkedFor,
      PartCalls.Replaced left,
      Promise<Boolean> durable) {}

  /** By name, the newest in the log. */
  private final Map<Long, Noted> parts = new HashMap<>();

  private final IdSet kept = new IdSet();

  private @Nullable RequestKey request;

  /** Those that are there serve it too, if they leave out the right writes and checks. */
  void beginFor(RequestKey content) {
    request = content;
  }

  ValidatedParts withNone() {
    ValidatedParts none = new ValidatedParts();
    none.request = request;
    return none;
  }

  boolean areFor(RequestKey content) {
    return content.equals(request);
  }

  /** {@code left} are the part's writes and checks that were left out. */
  void add(
      PartCalls.Valid valid, Validated record, PartCalls.Replaced left, Promise<Boolean> durable) {
    RequestKey checkedFor = record.checked().length == 0 ? null : request;
    parts.put(valid.name(), new Noted(valid, record.graph().ids(), checkedFor, left, durable));
    keep(record.graph());
  }

  void keep(GraphChange graph) {
    Arrays.stream(graph.ids()).forEach(kept::add);
    Arrays.stream(graph.targets()).forEach(kept::add);
  }

  /** All that they write, link or unlink. What they check is in their locks. */
  IdSet kept() {
    return kept;
  }

  /**
   * The part's validation, if it is known to have left out just what a prepare with this content
   * replaces.
   */
  Optional<PartCalls.Valid> find(long name, PartCalls.Replaced own) {
    return Optional.ofNullable(parts.get(name))
        .filter(it -> it.durable().succeeded())
        .filter(it -> it.left().writes().without(own.writes()).isEmpty())
        .filter(it -> it.left().checks().without(own.checks()).isEmpty())
        .filter(
            it ->
                own.writes().isEmpty()
                    || Arrays.stream(it.written()).noneMatch(own.writes()::contains))
        .filter(it -> own.checks().isEmpty() || it.checkedFor() == null || areFor(it.checkedFor()))
        .map(Noted::valid);
  }

  boolean hasAll(Commit commit) {
    Map<Long, Commit.Part> byTid = new HashMap<>();
    parts.values().stream()
        .filter(it -> it.durable().succeeded())
        .forEach(it -> byTid.put(it.valid().part().validated(), it.valid().part()));
    return commit.parts().named().stream().allMatch(it -> it.equals(byTid.get(it.validated())));
  }
}
