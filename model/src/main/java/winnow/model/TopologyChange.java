package winnow.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A topology, for one who has an earlier one. With 1,000 nodes a whole topology takes 50 KB, and
 * most changes concern one node or a few partitions.
 *
 * @param changed the new topology, whose three long lists have only the entries that differ
 */
public record TopologyChange(Topology changed, Places nodes, Places stores, Places collectors) {
  private static final Topology NOTHING = Topology.unplaced(0, 0);

  /** A list's new size, and the ascending positions of its changed entries. */
  public record Places(int size, int[] positions) {
    static <T> Places differing(List<T> old, List<T> now) {
      return new Places(
          now.size(),
          IntStream.range(0, now.size())
              .filter(i -> i >= old.size() || !Objects.deepEquals(old.get(i), now.get(i)))
              .toArray());
    }

    <T> List<T> pick(List<T> all) {
      return Arrays.stream(positions).mapToObj(all::get).toList();
    }

    <T> List<T> merge(List<T> old, List<T> picked) {
      List<T> all = new ArrayList<>(size);
      for (int i = 0, next = 0; i < size; i++) {
        all.add(next < positions.length && positions[next] == i ? picked.get(next++) : old.get(i));
      }
      return List.copyOf(all);
    }
  }

  /** With no base the change has everything, and can be applied to any topology or to none. */
  public static TopologyChange between(@Nullable Topology base, Topology now) {
    Topology old = Objects.requireNonNullElse(base, NOTHING);
    Places nodes = Places.differing(old.nodes(), now.nodes());
    Places stores = Places.differing(old.stores(), now.stores());
    Places collectors = Places.differing(old.collectors(), now.collectors());
    return new TopologyChange(
        now.withPlacement(
            nodes.pick(now.nodes()), stores.pick(now.stores()), collectors.pick(now.collectors())),
        nodes,
        stores,
        collectors);
  }

  public Topology applyTo(@Nullable Topology base) {
    Topology old = Objects.requireNonNullElse(base, NOTHING);
    return changed.withPlacement(
        nodes.merge(old.nodes(), changed.nodes()),
        stores.merge(old.stores(), changed.stores()),
        collectors.merge(old.collectors(), changed.collectors()));
  }
}
