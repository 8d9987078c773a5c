package winnow.collector.explain;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import winnow.collector.explain.Questions.Facts;
import winnow.model.IdSet;
import winnow.model.message.ExplainCalls.CountedSet;
import winnow.model.message.ExplainCalls.Detachment;
import winnow.model.message.ExplainCalls.Fate;
import winnow.model.message.ExplainCalls.Subtree;

/** Spares a preview the walk of a large set, where an early sweep's count can stand for it. */
final class CountedSets {
  private CountedSets() {}

  /**
   * In a fiber: the set as one subtree, if all its candidates hang from one top that has not been
   * used since it was detached. Otherwise the count proves nothing, and they must be walked.
   */
  static Optional<Subtree> asSubtree(CountedSet set, IdSet candidates, ExplainReader reader) {
    List<Facts> newestFirst =
        reader.load(candidates).stream()
            .sorted(Comparator.comparingLong((Facts row) -> row.drop().commit()).reversed())
            .toList();
    if (newestFirst.isEmpty() || newestFirst.getFirst().used() > set.horizon()) {
      return Optional.empty();
    }
    Facts top = newestFirst.getFirst();
    List<Facts> others = newestFirst.subList(1, newestFirst.size());
    if (!others.stream().allMatch(other -> isBelow(other, top, reader))) {
      return Optional.empty();
    }
    PathToRoot ascent = PathToRoot.from(top.id(), reader.briefly(), new IdSet(), new IdSet());
    if (ascent.fate() == Fate.REACHABLE || ascent.top() != top.id()) {
      return Optional.empty();
    }
    Detachment how =
        ascent
            .detachment()
            .judgingParent(
                id -> PathToRoot.from(id, reader.briefly(), new IdSet(), new IdSet()).fate());
    return Optional.of(new Subtree(how, set.objects(), set.bytes(), ascent.lastUse(), true));
  }

  /** One that the same commit cut off is a top as well, wherever it lies. */
  private static boolean isBelow(Facts other, Facts top, ExplainReader reader) {
    if (other.drop().commit() == top.drop().commit()) {
      return false;
    }
    PathToRoot ascent =
        PathToRoot.from(other.id(), reader.briefly(), IdSet.of(top.id()), new IdSet());
    return ascent.fate() == Fate.REACHABLE && ascent.top() == top.id();
  }
}
