package winnow.collector.analyser;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.model.ReferenceDiff;
import winnow.model.log.Commit;
import winnow.model.log.Write;

/** Turns one commit's writes into a {@link Use} for each object that it touched. */
final class CommitAnalysis {
  private static final ReferenceDiff UNCHANGED =
      new ReferenceDiff(LongArrays.EMPTY_ARRAY, LongArrays.EMPTY_ARRAY);

  private static final class Touched {
    final long id;
    final LongArrayList gained = new LongArrayList();
    final LongArrayList dropped = new LongArrayList();
    Use.Kind kind = Use.Kind.REFERRED;
    ReferenceDiff referents = UNCHANGED;
    int size;
    long via;
    boolean viaIsNewborn;

    /** A created object that no breadth-first pass has come to yet. */
    boolean unvisited;

    Touched(long id) {
      this.id = id;
      via = id;
    }

    Use toUse() {
      ReferenceDiff referrers = new ReferenceDiff(sorted(gained), sorted(dropped));
      return new Use(id, kind, size, referents, referrers, via, viaIsNewborn);
    }
  }

  private final Long2ObjectLinkedOpenHashMap<Touched> touched =
      new Long2ObjectLinkedOpenHashMap<>();

  private CommitAnalysis() {}

  static List<Use> of(Commit commit) {
    CommitAnalysis analysis = new CommitAnalysis();
    List<Touched> written = new ArrayList<>(commit.writes().size());
    commit.writes().forEach(write -> written.add(analysis.write(write)));
    written.forEach(analysis::link);
    analysis.findParents(written);
    List<Use> uses = new ArrayList<>(analysis.touched.size());
    analysis.touched.values().forEach(object -> uses.add(object.toUse()));
    return uses;
  }

  private Touched write(Write write) {
    Touched object = touch(write.id());
    object.kind = write.creates() ? Use.Kind.CREATED : Use.Kind.WRITTEN;
    object.unvisited = write.creates();
    object.size = write.size();
    object.referents = write.diff();
    return object;
  }

  private void link(Touched source) {
    for (long id : source.referents.added()) {
      Touched target = touch(id);
      target.gained.add(source.id);
      if (!target.unvisited && (target.via == id || target.viaIsNewborn)) {
        target.via = source.id;
        target.viaIsNewborn = source.unvisited;
      }
    }
    for (long id : source.referents.dropped()) {
      touch(id).dropped.add(source.id);
    }
  }

  /**
   * Breadth first from the older objects, then from the created ones that they do not reach: first
   * those that nothing refers to, and last those in cycles.
   */
  private void findParents(List<Touched> written) {
    ArrayDeque<Touched> older = new ArrayDeque<>(written);
    older.removeIf(object -> object.unvisited);
    descend(older);
    for (Touched object : written) {
      if (object.gained.isEmpty()) {
        makeTopIfUnvisited(object);
      }
    }
    written.forEach(this::makeTopIfUnvisited);
  }

  private void makeTopIfUnvisited(Touched top) {
    if (top.unvisited) {
      top.unvisited = false;
      top.kind = Use.Kind.CREATED_ADRIFT;
      descend(new ArrayDeque<>(List.of(top)));
    }
  }

  private void descend(ArrayDeque<Touched> front) {
    while (!front.isEmpty()) {
      Touched parent = front.remove();
      for (long id : parent.referents.added()) {
        Touched child = touch(id);
        if (child.unvisited) {
          child.unvisited = false;
          child.via = parent.id;
          front.add(child);
        }
      }
    }
  }

  private Touched touch(long id) {
    return touched.computeIfAbsent(id, Touched::new);
  }

  private static long[] sorted(LongArrayList ids) {
    long[] array = ids.isEmpty() ? LongArrays.EMPTY_ARRAY : ids.toLongArray();
    Arrays.sort(array);
    return array;
  }
}
