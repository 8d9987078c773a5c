package winnow.collector.reading;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.model.Role;
import winnow.model.Topology;

/**
 * The order in which searches try a partition's copies. The first copy comes first. The partitions
 * that begin with the same node go on to different ones, so that its share is spread if it is lost.
 * It follows from the topology alone, so all coordinators agree.
 */
final class SearchOrder {
  private record Handover(int from, int to) {}

  private long version;
  private boolean @Nullable [] thirdGoesSecond;

  /** The addresses of the copies that are up. */
  List<String> of(Topology topology, int partition) {
    if (thirdGoesSecond == null || version != topology.version()) {
      thirdGoesSecond = spread(topology.collectors());
      version = topology.version();
    }
    List<Topology.Node> copies = new ArrayList<>(topology.copies(Role.COLLECTOR, partition));
    if (thirdGoesSecond[partition]) {
      Collections.swap(copies, 1, 2);
    }
    return copies.stream().filter(Topology.Node::up).map(node -> node.member().address()).toList();
  }

  private static boolean[] spread(List<int[]> placement) {
    boolean[] swapped = new boolean[placement.size()];
    Multiset<Handover> given = HashMultiset.create();
    for (int partition = 0; partition < swapped.length; partition++) {
      int[] copies = placement.get(partition);
      if (copies.length > 2) {
        var toSecond = new Handover(copies[0], copies[1]);
        var toThird = new Handover(copies[0], copies[2]);
        swapped[partition] = given.count(toThird) < given.count(toSecond);
        given.add(swapped[partition] ? toThird : toSecond);
      }
    }
    return swapped;
  }
}
