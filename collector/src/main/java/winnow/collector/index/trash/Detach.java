package winnow.collector.index.trash;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.log.JudgeRecord;

/**
 * What is left, in one partition, of one commit's orphans. Reclaimed ones are listed until their
 * rows are purged. Only {@link Trash} changes it.
 *
 * @param groups the orphans, by the top that they hang from. That top may be in another partition
 * @param tops the commit's tops in this partition that have not been reachable again
 * @param parents for the first of those tops, the referrers that the commit took from them
 * @param searched if its commit was large, this partition's copies that the judge read
 */
public record Detach(
    JudgeRecord.Size size,
    List<Group> groups,
    IdSet tops,
    List<FormerParents> parents,
    List<String> searched) {
  private static final int MOST_PARENTS = 1_024;
  private static final Codec<Stored> CODEC = Codec.of(Stored.class);

  /**
   * In an emptied folder most orphans are tops. The stored tops are then {@code inverted}: the
   * others.
   */
  private record Stored(Detach detach, boolean inverted) {}

  /** Orphans that hang from one top. */
  public record Group(long top, IdSet ids) {}

  /** If one of {@code ids} was the top's support, it comes first. */
  public record FormerParents(long top, long[] ids) {}

  static Detach empty(JudgeRecord.Size size, List<String> searched) {
    return new Detach(size, new ArrayList<>(), new IdSet(), new ArrayList<>(), searched);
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

  /** Whether the commit created this top, and took no referrer from it. */
  public boolean wasNeverLinked(long top) {
    return tops.contains(top) && parents.size() < MOST_PARENTS && formerParents(top).length == 0;
  }

  public long[] formerParents(long top) {
    return parents.stream()
        .filter(it -> it.top() == top)
        .map(FormerParents::ids)
        .findAny()
        .orElse(new long[0]);
  }

  byte[] encode() {
    boolean inverted =
        2 * tops.size() > groups.stream().mapToLong(group -> group.ids().size()).sum();
    return CODEC.encode(new Stored(inverted ? withTopsInverted() : this, inverted));
  }

  static Detach decode(byte[] bytes) {
    Stored stored = CODEC.decode(bytes);
    Detach read = stored.inverted() ? stored.detach().withTopsInverted() : stored.detach();
    return new Detach(
        read.size,
        new ArrayList<>(read.groups),
        read.tops,
        new ArrayList<>(read.parents),
        read.searched);
  }

  private Detach withTopsInverted() {
    IdSet ids = ids();
    IdSet inverted = ids.without(tops);
    inverted.addAll(tops.without(ids));
    return new Detach(size, groups, inverted, parents, searched);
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
