package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.DroppedLinks;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.UndoCalls;
import winnow.runtime.Keys;
import winnow.store.objects.Header;

/**
 * Lists that are edited or reordered cost a store what changed, and read back at every snapshot.
 */
class WideListsTest {
  private static final long FOLDER = 7;
  private static final int WIDTH = 20_000;
  private static final long[] NONE = {};

  private Stores stores = new Stores(1, "a");
  private long nextId = 1L << 31;

  @Test
  void editsNeitherLoadNorStoreTheListEachTime() {
    long wholeBytes = fillFolder();
    for (int i = 0; i < 300; i++) {
      stores.log.edit(FOLDER, new long[] {nextId++}, new long[] {anyMember()}).commit();
    }

    assertEverySnapshotReads();
    assertThat(stores.counter("store_lists_loaded"))
        .as("16 scans, and then one load")
        .isEqualTo(17);
    assertThat(tableBytes()).isLessThan(6 * wholeBytes);
  }

  @Test
  void movingAnEntryToTheEndDoesNotKeepAllThatFollowedIt() {
    long wholeBytes = fillFolder();
    LongArrayList refs = new LongArrayList(newest());
    for (int i = 0; i < 100; i++) {
      refs.add(refs.removeLong(stores.random.nextInt(WIDTH)));
      stores.log.write(FOLDER, stores.body(20), refs.toLongArray()).commit();
    }

    assertEverySnapshotReads();
    assertThat(tableBytes()).isLessThan(6 * wholeBytes);
  }

  @Test
  void aReclaimedListLeavesNoRowsOfEdits() {
    stores.log.write(FOLDER, stores.body(20), new long[WIDTH]).commit();
    stores.log.edit(FOLDER, new long[] {nextId++}, NONE).commit();
    stores.passWindow();
    assertThat(hasEditRows()).isTrue();

    stores.reclaim(LongStream.of(FOLDER));
    stores.settle();

    assertThat(hasEditRows()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void editsWritesAndRestartsInAnyOrder(int seed) {
    stores = new Stores(seed, "a");
    stores.world.tune(new ListTuning(4 * (seed - 1), 1, 5 * seed, 1 + seed % 3));
    restart();
    stores.log.holdFloor();
    stores.log.write(FOLDER, stores.body(20), stores.random.longs(30, 0, 40).toArray()).commit();
    for (int i = 0; i < 400; i++) {
      switch (stores.random.nextInt(12)) {
        case 0 -> restart();
        case 1, 2 -> reorderWithARepeat();
        default -> editAsTheStoreSays();
      }
    }
    assertEverySnapshotReads();
  }

  private void editAsTheStoreSays() {
    var edit = new Api.Edit(FOLDER, someIds(), someIds());
    LongArrayList expected = new LongArrayList(newest());
    Arrays.stream(edit.add()).filter(id -> !expected.contains(id)).forEach(expected::add);
    expected.removeAll(LongArrayList.of(edit.drop()));

    StoreCalls.Effect effect =
        stores
            .ask(new StoreCalls.TryEdits(0, stores.log.position(), List.of(edit), 100))
            .effects()
            .getFirst();
    stores.log.edit(FOLDER, effect.added(), effect.dropped()).commit();

    assertThat(newest()).containsExactly(expected.toLongArray());
    assertThat(effect.widthAfter()).isEqualTo(expected.size());
    assertThat(effect.body()).isEqualTo(stores.log.newest(FOLDER).body());
    assertUndoFindsWhatWasDropped();
  }

  private void reorderWithARepeat() {
    LongArrayList refs = new LongArrayList(newest());
    refs.add(stores.random.nextLong(40));
    Collections.rotate(refs.subList(stores.random.nextInt(refs.size()), refs.size()), 5);
    refs.removeLong(stores.random.nextInt(refs.size()));
    stores.log.write(FOLDER, stores.body(20), refs.toLongArray()).commit();
    assertUndoFindsWhatWasDropped();
  }

  private void assertUndoFindsWhatWasDropped() {
    long tid = stores.log.newest(FOLDER).tid();
    Write whole =
        Write.replacing(FOLDER, stores.log.expected(FOLDER, tid - 1).refs(), newest(), new byte[0]);
    UndoCalls.Earlier found =
        stores
            .ask(new UndoCalls.GetReplaced(0, tid, tid, new long[] {FOLDER}, false, 1 << 20))
            .versions()
            .getFirst();
    assertThat(found.dropped()).isEqualTo(DroppedLinks.of(whole));
    assertThat(found.refs()).containsExactly(found.dropped().ids(whole.undo()).toArray());
  }

  private long[] someIds() {
    return stores
        .random
        .longs(stores.random.nextInt(stores.random.nextInt(8) == 0 ? 30 : 3), 0, 40)
        .toArray();
  }

  private void restart() {
    stores.world.runFor(stores.random.nextLong(2_000));
    stores.world.machine("a").crash();
    stores.start("a");
  }

  private long fillFolder() {
    stores.log.holdFloor();
    stores
        .log
        .write(FOLDER, stores.body(20), stores.random.longs(WIDTH, 0, 1L << 30).toArray())
        .commit();
    return Header.wideRow(newest()).length;
  }

  private long[] newest() {
    return stores.log.newest(FOLDER).refs();
  }

  private long anyMember() {
    return newest()[stores.random.nextInt(newest().length)];
  }

  private void assertEverySnapshotReads() {
    stores.log.objects.get(FOLDER).keySet().forEach(at -> stores.assertReads(at, FOLDER));
  }

  private boolean hasEditRows() {
    try (var scan = stores.replica().rows().scan(Keys.of(Kinds.EDITS), Keys.after(Kinds.EDITS))) {
      return scan.next();
    }
  }

  private long tableBytes() {
    stores.world.runFor(500);
    stores.world.run(
        stores.replica().loop(), () -> stores.replica().compact(Keys.of('a'), Keys.after('z')));
    return stores.disk().allocatedBytes(ScriptedReplica.TABLE);
  }
}
