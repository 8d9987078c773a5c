package winnow.collector.index.trash;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;

/**
 * What is left, in one partition, of one commit's orphans. Reclaimed ones are listed until their
 * rows are purged. Only {@link Trash} changes it.
 *
 * @param groups the orphans, by the top that they hang from. That top may be in another partition
 * @param tops the commit's tops in this partition that have not been reachable again
 * @param parents for the first of those tops, the referrers that the commit took from them
 */
public record Detach(
    JudgeRecord.Size size, List<Group> groups, IdSet tops, List<FormerParents> parents) {
  private static final int MOST_PARENTS = 1_024;

  /** Orphans that hang from one top. */
  public record Group(long top, IdSet ids) {}

  /** If one of {@code ids} was the top's support, it comes first. */
  public record FormerParents(long top, long[] ids) {}

  static Detach empty(JudgeRecord.Size size) {
    return new Detach(size, new ArrayList<>(), new IdSet(), new ArrayList<>());
  }

  public long commit() {
    return size.commit();
  }

  public Optional<Group> groupOf(long id) {
    for (Group group : groups) {
      if (group.ids().contains(id)) {
        return Optional.of(group);
      }
    }
    return Optional.empty();
  }

  /** A new set of all its orphans. */
  public IdSet ids() {
    IdSet ids = new IdSet();
    groups.forEach(group -> ids.addAll(group.ids()));
    return ids;
  }

  Detach editable() {
    return new Detach(size, new ArrayList<>(groups), tops, new ArrayList<>(parents));
  }

  void addTop(long id, long[] formerParents) {
    if (tops.add(id) && formerParents.length > 0 && parents.size() < MOST_PARENTS) {
      parents.add(new FormerParents(id, formerParents));
    }
  }

  void removeTops(IdSet ids) {
    if (tops.intersects(ids)) {
      tops.removeAll(ids);
      parents.removeIf(entry -> ids.contains(entry.top()));
    }
  }

  boolean isEmpty() {
    return groups.stream().allMatch(group -> group.ids().isEmpty());
  }
}
