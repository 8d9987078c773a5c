package winnow.collector.judge;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import winnow.model.IdSet;
import winnow.model.log.JudgeRecord;

/** What one commit of a pass orphaned, and how many objects it linked again. */
final class Tally {
  /** The trash looks through a commit's groups one by one. */
  private static final int MOST_TOPS = 256;

  private record Lasting(Cell cell, long[] leaves) {
    void addTo(IdSet ids) {
      ids.add(cell.id);
      for (long leaf : leaves) {
        ids.add(leaf);
      }
    }
  }

  private final long tid;
  private final List<Cell> orphans = new ArrayList<>();
  private final List<Lasting> lasting = new ArrayList<>();
  private long count;
  private long returned;

  Tally(long tid) {
    this.tid = tid;
  }

  /**
   * @param lasts whether it is still detached by this commit at the pass's end
   */
  void addOrphan(Cell cell, long[] leaves, boolean lasts) {
    orphans.add(cell);
    count += 1 + leaves.length;
    if (lasts) {
      lasting.add(new Lasting(cell, leaves));
    }
  }

  void addReturned(int objects) {
    returned += objects;
  }

  long tid() {
    return tid;
  }

  long orphans() {
    return count;
  }

  long returned() {
    return returned;
  }

  /**
   * The orphans that last. Each counts for the nearest top that reaches it. If there are more than
   * {@code few} orphans and very many tops, one top stands for all.
   *
   * @param created whether the commit created any object
   */
  List<JudgeRecord.Orphans> byTop(int few, boolean created) {
    if (lasting.isEmpty()) {
      return List.of();
    }
    List<Cell> dropped = orphans.stream().filter(cell -> cell.lostAReferrerAt(tid)).toList();
    if (dropped.size() == 1 && !created) {
      return List.of(new JudgeRecord.Orphans(tid, dropped.getFirst().id, lastingIds()));
    }
    Long2ObjectMap<Cell> all = new Long2ObjectOpenHashMap<>(orphans.size());
    orphans.forEach(cell -> all.put(cell.id, cell));
    List<Cell> tops = new ArrayList<>(orphans);
    tops.removeIf(cell -> !isTop(cell, all));
    tops.sort(Comparator.comparingLong(cell -> cell.id));
    if (count > few && tops.size() > MOST_TOPS) {
      IdSet ids = lastingIds();
      long top =
          tops.stream()
              .mapToLong(cell -> cell.id)
              .filter(ids::contains)
              .findFirst()
              .orElse(tops.getFirst().id);
      return List.of(new JudgeRecord.Orphans(tid, top, ids));
    }
    Long2LongMap topOf = new Long2LongOpenHashMap(orphans.size());
    spread(tops, all, topOf);
    Map<Long, IdSet> groups = new TreeMap<>();
    for (Lasting each : lasting) {
      Cell cell = each.cell();
      // An interrupted search of this commit may have hidden that one was created as a top.
      if (!topOf.containsKey(cell.id)) {
        spread(new ArrayList<>(List.of(cell)), all, topOf);
      }
      each.addTo(groups.computeIfAbsent(topOf.get(cell.id), _ -> new IdSet()));
    }
    List<JudgeRecord.Orphans> found = new ArrayList<>(groups.size());
    groups.forEach((top, ids) -> found.add(new JudgeRecord.Orphans(tid, top, ids)));
    return found;
  }

  private IdSet lastingIds() {
    IdSet ids = new IdSet();
    lasting.forEach(each -> each.addTo(ids));
    return ids;
  }

  /** The commit dropped a reference to it, or created it outside its other orphans. */
  private boolean isTop(Cell cell, Long2ObjectMap<Cell> all) {
    return cell.lostAReferrerAt(tid)
        || (cell.rank.major() == tid && !all.containsKey(cell.support));
  }

  /** Breadth first. The list of tops becomes the queue. */
  private void spread(List<Cell> queue, Long2ObjectMap<Cell> all, Long2LongMap topOf) {
    queue.forEach(top -> topOf.put(top.id, top.id));
    for (int at = 0; at < queue.size() && topOf.size() < all.size(); at++) {
      References referents = queue.get(at).referents();
      for (int i = 0; i < referents.size(); i++) {
        Cell below = all.get(referents.at(i));
        if (below != null && !topOf.containsKey(below.id) && Times.has(referents.timesAt(i), tid)) {
          topOf.put(below.id, topOf.get(referents.owner));
          queue.add(below);
        }
      }
    }
  }
}
