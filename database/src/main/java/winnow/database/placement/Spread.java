package winnow.database.placement;

import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.model.Member;

/**
 * One round of placing one role's partitions: three copies each, on different racks, evenly spread.
 *
 * <p>A copy moves in two steps. A newcomer is added at the end of the list; once the three that
 * will stay are all caught up, the one that is least wanted goes. So a move never lowers the number
 * of good copies, and a node takes in only a few copies at a time.
 */
final class Spread {
  static final int COPIES = 3;
  private static final int MAX_ARRIVALS = 2;

  /** Whether a node's copy of a partition is up, serving and caught up. */
  interface Readiness {
    boolean caughtUp(String node, int partition);
  }

  /** A node that can hold copies. An unwanted one is draining, or has stayed dead. */
  static final class Holder {
    final String name;
    final String rack;
    final boolean up;
    final boolean unwanted;
    private int load;
    private int leads;
    private int seconds;
    private int arrivals;

    Holder(Member member, boolean up, boolean unwanted) {
      name = member.name();
      rack = member.rack().isEmpty() ? "node " + name : member.rack();
      this.up = up;
      this.unwanted = unwanted;
    }
  }

  private final List<Holder> open;
  private final List<List<Holder>> partitions;
  private final Readiness readiness;

  /** Changes the lists in {@code partitions}. */
  Spread(Collection<Holder> holders, List<List<Holder>> partitions, Readiness readiness) {
    open = holders.stream().filter(holder -> holder.up && !holder.unwanted).toList();
    this.partitions = partitions;
    this.readiness = readiness;
    for (List<Holder> copies : partitions) {
      copies.forEach(holder -> holder.load++);
      countDuties(copies, 1);
    }
  }

  /** Places a new database's partitions, all at once. */
  void found() {
    for (List<Holder> copies : partitions) {
      while (copies.size() < Math.min(COPIES, open.size())) {
        Holder next = Objects.requireNonNull(best(copies, copies));
        copies.add(next);
        next.load++;
      }
      shareDuties(copies);
    }
  }

  void improve() {
    for (int partition = 0; partition < partitions.size(); partition++) {
      followMove(partition, partitions.get(partition));
    }
    // Lost copies come before evenness.
    for (List<Holder> copies : partitions) {
      if (copies.size() < COPIES
          || (copies.size() == COPIES && copies.stream().anyMatch(holder -> holder.unwanted))) {
        startMove(copies);
      }
    }
    int lightest = lightestWithRoom();
    for (int partition = 0; partition < partitions.size(); partition++) {
      List<Holder> copies = partitions.get(partition);
      if (copies.size() == COPIES
          && (racks(copies) < COPIES || leastWanted(copies).load - 1 > lightest)
          && allCaughtUp(partition, copies)) {
        startMove(copies);
        lightest = copies.size() > COPIES ? lightestWithRoom() : lightest;
      }
    }
  }

  private int lightestWithRoom() {
    return open.stream()
        .filter(holder -> holder.arrivals < MAX_ARRIVALS)
        .mapToInt(holder -> holder.load)
        .min()
        .orElse(Integer.MAX_VALUE);
  }

  private void followMove(int partition, List<Holder> copies) {
    if (copies.size() <= COPIES) {
      return;
    }
    Holder newcomer = copies.getLast();
    Holder leaver = newcomer.unwanted ? newcomer : leastWanted(copies.subList(0, COPIES));
    List<Holder> staying = without(copies, leaver);
    leaver.load--;
    boolean safe =
        staying.stream()
            .allMatch(
                holder ->
                    readiness.caughtUp(holder.name, partition) || (holder.unwanted && !leaver.up));
    if (newcomer.unwanted || (safe && readiness.caughtUp(newcomer.name, partition))) {
      countDuties(copies, -1);
      copies.remove(leaver);
      shareDuties(copies);
    } else {
      newcomer.arrivals++;
    }
  }

  private void startMove(List<Holder> copies) {
    Holder leaver = copies.size() < COPIES ? null : leastWanted(copies);
    List<Holder> staying = leaver == null ? copies : without(copies, leaver);
    Holder newcomer = best(copies, staying);
    if (newcomer == null || newcomer.arrivals >= MAX_ARRIVALS) {
      return;
    }
    if (leaver != null) {
      long racks = racks(staying) + (sharesRack(newcomer, staying) ? 0 : 1);
      boolean better =
          racks > racks(copies) || (racks == racks(copies) && newcomer.load + 1 < leaver.load);
      if (!leaver.unwanted && !better) {
        return;
      }
      leaver.load--;
    }
    copies.add(newcomer);
    newcomer.load++;
    newcomer.arrivals++;
  }

  private @Nullable Holder best(List<Holder> copies, List<Holder> staying) {
    return open.stream()
        .filter(holder -> !copies.contains(holder))
        .min(
            Comparator.<Holder, Boolean>comparing(holder -> sharesRack(holder, staying))
                .thenComparingInt(holder -> holder.load))
        .orElse(null);
  }

  private static Holder leastWanted(List<Holder> copies) {
    return Collections.max(
        copies,
        Comparator.<Holder, Boolean>comparing(holder -> holder.unwanted)
            .thenComparing(holder -> holder.unwanted && !holder.up)
            .thenComparing(holder -> sharesRack(holder, without(copies, holder)))
            .thenComparingInt(holder -> holder.load));
  }

  /** The first copy runs the partition's sweeps and the second witnesses them. Both are spread. */
  private static void shareDuties(List<Holder> copies) {
    copies.sort(Comparator.comparingInt(holder -> holder.leads));
    copies.subList(1, copies.size()).sort(Comparator.comparingInt(holder -> holder.seconds));
    countDuties(copies, 1);
  }

  private static void countDuties(List<Holder> copies, int change) {
    copies.stream().limit(1).forEach(holder -> holder.leads += change);
    copies.stream().skip(1).limit(1).forEach(holder -> holder.seconds += change);
  }

  private boolean allCaughtUp(int partition, List<Holder> copies) {
    return copies.stream().allMatch(holder -> readiness.caughtUp(holder.name, partition));
  }

  private static List<Holder> without(List<Holder> copies, Holder one) {
    return copies.stream().filter(holder -> !holder.equals(one)).toList();
  }

  private static boolean sharesRack(Holder holder, List<Holder> others) {
    return others.stream().anyMatch(other -> other.rack.equals(holder.rack));
  }

  private static long racks(List<Holder> copies) {
    return copies.stream().map(holder -> holder.rack).distinct().count();
  }
}
