package winnow.simulator.oracle;

import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import winnow.model.IdSet;
import winnow.store.BulkCalls;

/**
 * What an import would make of an export.
 *
 * @param marker where its reclaimed ids were read
 * @param lost objects that were given without their bodies
 */
public record Exported(
    long tid, long marker, Map<Long, BulkCalls.Item> objects, IdSet reclaimed, IdSet lost) {
  /** It must be the database at its TID, less orphans that were reclaimed by its marker. */
  public void check(Oracle oracle) {
    Set<Long> reachable = oracle.graph().reachableAt(tid);
    for (Life life : oracle.graph().all()) {
      boolean gone = life.wasReclaimedBy(marker);
      Optional<Life.Version> expected = gone ? Optional.empty() : life.at(tid);
      BulkCalls.Item item = objects.get(life.id());
      require(gone == reclaimed.contains(life.id()), life, "is wrong among the reclaimed ids");
      require(item != null || !reachable.contains(life.id()), life, "is reachable and missing");
      require(expected.isPresent() == (item != null), life, "is wrongly there, or wrongly not");
      if (item != null) {
        Life.Version version = expected.orElseThrow();
        require(version.refs().equals(Graph.list(item.refs())), life, "has other references");
        require(item.originalVersion() == version.tid(), life, "has another original version");
        require(objects.keySet().containsAll(version.refs()), life, "refers to a missing object");
        require(
            lost.contains(life.id()) || Arrays.equals(version.body(), item.body()),
            life,
            "has another body");
      }
    }
  }

  private void require(boolean rule, Life life, String problem) {
    if (!rule) {
      throw new Violation(
          Violation.Kind.WRONG_ANSWER,
          "in the export at %d, object %d %s".formatted(tid, life.id(), problem));
    }
  }
}
