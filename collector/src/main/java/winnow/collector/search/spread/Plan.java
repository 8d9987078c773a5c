package winnow.collector.search.spread;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.collector.reading.Lens;
import winnow.collector.reading.Viewpoint;
import winnow.collector.search.SearchCalls.Along;
import winnow.collector.search.SearchCalls.Walker;

/**
 * Who takes part in a flood, and for which sweep.
 *
 * @param since no row was read before this position, for this sweep or an earlier one
 * @param version rises when a worker is replaced, and when another sweep takes the flood over
 * @param workers each partition has exactly one
 * @param former those that were replaced. What they sent to the others still counts
 */
record Plan(
    Name name,
    long since,
    long version,
    Viewpoint view,
    Walker walker,
    List<Contact> workers,
    List<Contact> former) {

  /**
   * What the next search from the same objects will call the flood too.
   *
   * @param lens in place of its attempt, it has what stands for that attempt's pieces
   */
  record Name(int owner, Along along, Lens lens, long firstSeed, long seeds) {}

  /** How to reach a worker. It draws its own id, so one that has lost its marks never has it. */
  record Contact(long id, String address, int[] partitions) {
    /** The partition whose copy holds the worker. */
    int host() {
      return partitions[0];
    }
  }

  Plan next(Viewpoint newView, Walker newWalker, List<Contact> newWorkers) {
    Set<Long> staying = newWorkers.stream().map(Contact::id).collect(Collectors.toSet());
    List<Contact> gone =
        everyWorker().stream().filter(each -> !staying.contains(each.id())).toList();
    return new Plan(name, since, version + 1, newView, newWalker, newWorkers, gone);
  }

  List<Contact> everyWorker() {
    return Stream.concat(former.stream(), workers.stream()).toList();
  }
}
