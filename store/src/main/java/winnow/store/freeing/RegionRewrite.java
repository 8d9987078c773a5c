package winnow.store.freeing;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongToIntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.replica.pacing.DiskWork;
import winnow.replica.pacing.Slice;
import winnow.runtime.Keys;
import winnow.store.Contents;
import winnow.store.Kinds;
import winnow.store.StoreTuning;
import winnow.store.segments.Ranges;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;
import winnow.store.segments.SegmentFiles;
import winnow.store.segments.Segments;

/**
 * One change to the maps of some regions. Nothing else changes a map, and visits never overlap.
 *
 * <p>Each step is durable before the next begins: the regions' mark; the moved bytes; the new maps,
 * with the deaths that they leave out; the {@link Wipe}; and only then the removal of the mark. So
 * no crash brings back a map that points into a hole, or dead bytes in a region that is not marked.
 * A start wipes all that the maps of marked regions do not name. All methods run in a fiber.
 */
final class RegionRewrite {

  private static final int FREE_SPACE_SHARE = 256;

  /**
   * Moves share their fsyncs up to here, so a full region moves by itself. The fsync of a commit
   * waits behind what every lane on the disk is moving.
   */
  private static final int BYTES_A_MOVE = 512 << 10;

  /** Where each wait for the disk is long, small moves could not keep the ten minutes. */
  private static final int BYTES_A_HURRIED_MOVE = 4 << 20;

  private static final int REGIONS_A_MOVE = 16;
  private static final int FILES_A_DELETE = 48;
  private static final byte[] MARK_KEY = Keys.of(Kinds.MARKED);
  private static final Codec<long[]> MARK = Codec.of(long[].class);

  private final Replica replica;
  private final Contents contents;
  private final StoreTuning.Cleaning tuning;
  private final Segments segments;
  private final RegionMap space;

  private final long dueMs;
  private final Supplier<DiskWork> diskWork;
  private final Wipe wipe = new Wipe();

  /** By segment. An area that this visit gives up is in use until its end, so it is not added. */
  private final Map<Long, Ranges> roomForAreas = new TreeMap<>();

  private final List<Repack> gathered = new ArrayList<>();
  private int gatheredBytes;
  private boolean markSaved;
  private boolean changed;
  private long returnedBytes;

  /** {@code dueMs} is on the log's clock. */
  RegionRewrite(Replica replica, Contents contents, long dueMs, Supplier<DiskWork> diskWork) {
    this.diskWork = diskWork;
    this.replica = replica;
    this.contents = contents;

    this.dueMs = dueMs;
    tuning = contents.tuning().cleaning();
    segments = contents.segments();
    space = contents.space();
  }

  /** Finishes the visit that a crash cut short, if there is one. */
  void resume() {
    byte[] mark = replica.rows().get(MARK_KEY);
    if (mark != null) {
      wipeUnnamed(MARK.decode(mark));
      replica.rows().delete(MARK_KEY);
    }
  }

  /** For regions that may have dead bytes anywhere, and whose maps are saved. */
  void wipeUnnamed(long[] regions) {
    checkFiles(regions);
    for (long region : regions) {
      replica.paceBriefly(overdueMs());
      wipe.addUnnamed(space.region(region));
    }
    for (long segment : LongStream.of(regions).map(RegionMap::segmentOf).distinct().toArray()) {
      wipe.addUnowned(space.outsideAreas(segment));
    }
    carryOutWipe();
  }

  /** Frees the dead addresses. Returns how many of the regions it had room and time for. */
  int free(List<Long> regions, LongFunction<Ranges> dead) {
    return change(regions, region -> remap(afterDeaths(region, dead.apply(region))));
  }

  /** The same for an executed plan, which has most of the new maps ready. */
  int free(List<Long> regions, Plan plan) {
    return change(
        regions,
        region -> {
          Optional<MapChange> ready = plan.takeFinalMap(region, space);
          ready.ifPresent(this::putMap);
          count("store_maps_made_late", ready.isPresent() ? 0 : 1);
          return ready.isPresent() ? 0 : remap(afterDeaths(region, plan.dead(region)));
        });
  }

  /**
   * Works out the maps that these regions will have after the plan's deaths, and changes nothing. A
   * region in which survivors will have to move gets none.
   */
  void makeFinalMaps(List<Long> regions, Plan plan) {
    readAhead(regions);
    for (long region : regions) {
      replica.paceBriefly(overdueMs());
      Repack repack = afterDeaths(region, plan.doomed(region));
      if (repack.movedBytes() == 0 && repack.after().liveBytes() < repack.before().liveBytes()) {
        plan.finalMaps().put(MapChange.of(repack.before(), repack.after()), space);
      }
    }
  }

  private Repack afterDeaths(long region, Ranges dead) {
    Region before = space.region(region);
    return Repack.afterDeaths(before, before.without(dead), segments.written());
  }

  /**
   * Returns the space of dead bytes that are already erased, however little it is. Returns how many
   * of the regions it had room and time for.
   */
  int rewrite(List<Long> regions) {
    return change(regions, region -> remap(Repack.whole(space.region(region), segments.written())));
  }

  /**
   * Sets the doomed addresses aside. Returns how many of the regions it had room and time for.
   *
   * <p>While its plan is on time it also takes those that are thinly scattered, and dear to move. A
   * plan that falls behind passes over those, and so catches up.
   */
  int prepare(List<Long> regions, LongFunction<Ranges> doomed) {
    int worth =
        diskWork.get() == DiskWork.ROUTINE ? PageChoice.WORTH_AT_LEISURE : PageChoice.USUAL_WORTH;
    return change(
        regions,
        region ->
            remap(
                Repack.beforeDeaths(
                    space.region(region),
                    doomed.apply(region),
                    segments.written(),
                    contents.tuning().planning().longRunPages(),
                    worth,
                    pages -> takeArea(RegionMap.segmentOf(region), pages))));
  }

  private void checkFiles(long[] regions) {
    for (long region : regions) {
      contents.files().checkIfNew(RegionMap.segmentOf(region));
    }
  }

  private void readAhead(List<Long> regions) {
    replica.rows().readAhead(Longs.toArray(regions), it -> replica.rows().get(RegionMap.key(it)));
  }

  /** {@code step} changes one region's map, and returns the bytes to move. */
  private int change(List<Long> regions, LongToIntFunction step) {
    checkFiles(Longs.toArray(regions));
    readAhead(regions);
    replica.rows().put(MARK_KEY, MARK.encode(Longs.toArray(regions)));
    long room = Math.min(tuning.movedBytesAVisit(), replica.disk().freeBytes() / FREE_SPACE_SHARE);
    long endMs = replica.loop().millis() + tuning.longestMovingMs();
    int visited = 0;
    do {
      Slice slice = Slice.await(replica, dueMs, regions.size());
      do {
        room -= step.applyAsInt(regions.get(visited++));
      } while (visited < regions.size() && room >= 0 && slice.hasRoom());
    } while (visited < regions.size() && room >= 0 && replica.loop().millis() < endMs);
    moveGathered();
    if (changed) {
      replica.awaitSaved();
      segments.awaitOffloaded();
      carryOutWipe();
      count("store_returned_bytes", returnedBytes);
    }
    replica.rows().delete(MARK_KEY);
    return visited;
  }

  /** Returns the bytes to move. */
  private int remap(Repack repack) {
    if (repack.movedBytes() > 0) {
      gathered.add(repack);
      gatheredBytes += repack.movedBytes();
      int enough = replica.shouldHurry(overdueMs()) ? BYTES_A_HURRIED_MOVE : BYTES_A_MOVE;
      if (gatheredBytes >= enough || gathered.size() == REGIONS_A_MOVE) {
        moveGathered();
      }
    } else if (repack.after().liveBytes() < repack.before().liveBytes()) {
      putMap(repack.before(), repack.after());
    }
    return repack.movedBytes();
  }

  private void moveGathered() {
    if (gathered.isEmpty()) {
      return;
    }
    if (!markSaved) {
      replica.awaitSaved();
      markSaved = true;
    }
    inTurn(() -> segments.alone(() -> move(List.copyOf(gathered))));
    gathered.clear();
    gatheredBytes = 0;
  }

  /**
   * Moving takes space before it gives any, and other lanes may be moving too. A copy that is
   * catching up has no page to move to, since it may go back to its earlier maps.
   */
  static boolean hasRoomToMove(Replica replica, int bytes) {
    return !replica.isCatchingUp() && 4L * bytes <= replica.disk().freeBytes();
  }

  /** Bytes that cannot be read stay where they are, for a repair to find. */
  private void move(List<Repack> repacks) {
    if (!hasRoomToMove(replica, gatheredBytes)) {
      for (Repack repack : repacks) {
        contents.deaths().toRepack().add(dueMs, new long[] {repack.unmoved().number()});
        putMap(repack.before(), repack.unmoved());
      }
      return;
    }
    boolean hurries = replica.shouldHurry(overdueMs());
    List<Repack> unreadable =
        segments.call(
            files -> Repack.move(repacks, files, hurries ? files::write : files::writeGently));
    for (Repack repack : repacks) {
      if (unreadable.contains(repack)) {
        contents.damage().checkAll("the cleaner could not read bodies that it was to move");
        putMap(repack.before(), repack.unmoved());
      } else {
        count("store_rewritten_bytes", repack.survivorBytes());
        count("store_set_aside_bytes", repack.doomedBytes());
        putMap(repack.before(), repack.after());
      }
    }
  }

  private void putMap(Region before, Region after) {
    putMap(MapChange.of(before, after));
  }

  private void putMap(MapChange change) {
    space.put(change.region(), change.row(), replica.rows());
    contents.totals().liveBytes -= change.deadBytes();
    wipe.add(change);
    returnedBytes += change.returnedBytes();
    changed = true;
  }

  private Optional<Region.Area> takeArea(long segment, int pages) {
    Ranges room = roomForAreas.computeIfAbsent(segment, space::outsideAreas);
    for (int i = 0; i < room.count(); i++) {
      long end = room.start(i) + (long) pages * Region.PAGE;
      if (end <= room.end(i)) {
        roomForAreas.put(segment, room.without(Ranges.of(room.start(i), end)));
        long offset = room.start(i) - SegmentFiles.doomedStart(segment);
        return Optional.of(new Region.Area((int) (offset / Region.PAGE), pages));
      }
    }
    return Optional.empty();
  }

  /** Whole files go first, and together, since that returns most for one fsync. */
  private void carryOutWipe() {
    Set<Long> unused = new LinkedHashSet<>();
    List<Wipe.Part> inUse = new ArrayList<>();
    for (Wipe.Part part : wipe.byFile()) {
      long[] files = space.unusedWith(part.file());
      unused.addAll(Longs.asList(files));
      if (files.length == 0) {
        inUse.add(part);
      }
      replica.loop().giveWay();
    }
    for (List<Long> files : Iterables.partition(unused, FILES_A_DELETE)) {
      inTurn(() -> segments.delete(Longs.toArray(files)));
    }
    for (long file : unused) {
      space.deletedWith(file, replica.rows());
      replica.loop().giveWay();
    }
    for (Wipe.Part part : inUse) {
      if (segments.size(part.file()) > 0) {
        for (Consumer<SegmentFiles> slice : part.slices(tuning)) {
          inTurn(() -> segments.offload(slice));
        }
        count("store_punches", part.holes().count());
        count("store_zeroed_bytes", part.zeros().bytes());
      }
    }
  }

  private void inTurn(Runnable work) {
    replica.paceDisk(
        overdueMs(),
        diskWork.get(),
        () -> {
          work.run();
          return true;
        });
  }

  private void count(String counter, long amount) {
    replica.counters().get(counter).add(amount);
  }

  private long overdueMs() {
    return replica.time().clockMs() - dueMs;
  }
}
