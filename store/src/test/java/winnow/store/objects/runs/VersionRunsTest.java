package winnow.store.objects.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.replica.partition.rows.Overlay;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;
import winnow.store.Kinds;
import winnow.world.World;

class VersionRunsTest {
  private static final byte[] END = Keys.after(Kinds.OLD_VERSIONS);

  private record Version(byte[] row, boolean isPlain, boolean isInRun) {}

  private final World world = new World(1);
  private final KeyValues table = world.host("a").disk().openKeyValues("rows");
  private RunTuning tuning = RunTuning.STANDARD;
  private long memoryBytes = 8 << 20;
  private Overlay rows;
  private VersionRuns versions;
  private VersionRuns.Editor editor;
  private NavigableMap<Place, Version> model = new TreeMap<>();
  private int tableWrites;

  @ParameterizedTest
  @CsvSource({"1, 1, 1000", "7, 2, 1000", "40, 3, 3", "16384, 64, 512"})
  void theyReadLikeOneSortedMapThroughPruningAndCrashes(int aRun, int aPage, int mostRuns) {
    tuning = new RunTuning(aRun, aPage, mostRuns);
    RandomGenerator random = world.random();
    NavigableMap<Place, Version> saved = new TreeMap<>();
    open();
    for (long tid = 1; tid <= 1_500; tid++) {
      boolean isPlain = random.nextBoolean();
      for (long id : random.longs(3, 0, random.nextBoolean() ? 4 : 200).distinct().toArray()) {
        byte[] row = new byte[random.nextInt(20) == 0 ? 300 : 1 + random.nextInt(30)];
        random.nextBytes(row);
        add(id, tid, isPlain, row);
      }
      switch (random.nextInt(30)) {
        case 0, 1 -> prune(tid - random.nextInt(50, 150), true);
        case 2 -> prune(tid - random.nextInt(100, 400), false);
        case 3, 4, 5 -> {
          save();
          saved = new TreeMap<>(model);
        }
        case 6 -> {
          open();
          model = new TreeMap<>(saved);
        }
        default -> {}
      }
      Place from = new Place(random.nextInt(random.nextBoolean() ? 4 : 200), random.nextLong(tid));
      assertScan(from, new Place(from.id(), from.tid() + random.nextInt(300)));
      assertScan(from, new Place(from.id() + 1 + random.nextInt(9), 0));
      assertScan(new Place(from.id() + 1, 0), new Place(from.id() + 20, 0));
    }
    save();
    assertThat(scan(new VersionRuns(table), new Place(0, 0).key(), END)).isEqualTo(listed(model));

    prune(Long.MAX_VALUE, true);
    prune(Long.MAX_VALUE, false);
    save();
    assertThat(storedKeys()).isEmpty();
  }

  @Test
  void aWindowOfVersionsCostsTheTableOneWriteForTwentyOrMore() {
    open();
    int count = 100_000;
    for (long tid = 1; tid <= count; tid++) {
      assertThat(editor.tryAdd(world.random().nextLong(1L << 40), tid, false, new byte[30]))
          .isTrue();
      if (tid % 2_000 == 0) {
        editor.prune(tid - 40_000, false);
        save();
      }
    }
    assertThat(tableWrites).isBetween(1, count / 20);
  }

  @Test
  void inALongPauseTheyStayWithinTheirMemory() {
    memoryBytes = 20_000;
    open();
    long taken = 0;
    for (long tid = 1; tid <= 50_000; tid++) {
      taken += editor.tryAdd(tid, tid, false, new byte[30]) ? 1 : 0;
    }
    assertThat(taken).as("each takes two bytes or more").isBetween(1_000L, memoryBytes / 2);

    editor.prune(50_000, false);
    assertThat(editor.tryAdd(1, 50_001, false, new byte[30])).isTrue();
  }

  @Test
  void aTrickleOfWritesKeepsNoPrunedVersionInTheTable() {
    open();
    int window = 10;
    for (long tid = 1; tid <= 500; tid++) {
      add(tid, tid, true, new byte[100]);
      prune(tid - window, true);
      save();

      int stored =
          RowPage.read(table, new byte[0], Integer.MAX_VALUE).rows().stream()
              .mapToInt(row -> row.value().length / 100)
              .sum();
      assertThat(stored).as("versions in the table").isLessThanOrEqualTo(2 * window);
    }
    open();
    assertScan(new Place(0, 0), new Place(501, 0));
  }

  @Test
  void aMissingPageIsDamageAndNoAbsence() {
    tuning = new RunTuning(2, 2, 8);
    open();
    for (long tid = 1; tid <= 3; tid++) {
      add(7, tid, true, new byte[1]);
    }
    save();
    table.write(List.of(new KeyValues.Change(storedKeys().getLast(), null)));

    assertThatThrownBy(() -> new VersionRuns(table).get(new Place(7, 1).key()))
        .isInstanceOf(Damaged.class);
  }

  private void open() {
    rows = new Overlay(world.host("a").newLoop("rows"), table, () -> 100_000);
    versions = new VersionRuns(rows);
    editor = versions.new Editor(rows, tuning, () -> memoryBytes);
  }

  private void add(long id, long tid, boolean isPlain, byte[] row) {
    boolean isInRun = editor.tryAdd(id, tid, isPlain, row);
    if (!isInRun) {
      rows.put(new Place(id, tid).key(), row);
    }
    model.put(new Place(id, tid), new Version(row, isPlain, isInRun));
  }

  private void prune(long through, boolean isPlain) {
    for (Map.Entry<Place, Version> entry : new TreeMap<>(model).entrySet()) {
      Place place = entry.getKey();
      if (place.tid() <= through && entry.getValue().isPlain() == isPlain) {
        if (model.remove(place).isInRun()) {
          editor.prune(place.tid(), isPlain);
        } else {
          rows.delete(place.key());
        }
      }
    }
  }

  private void save() {
    editor.flush();
    List<KeyValues.Change> changes = rows.freeze().changes();
    tableWrites += changes.size();
    table.write(changes);
    rows.dropOldest();
  }

  private List<byte[]> storedKeys() {
    return RowPage.read(table, new byte[0], Integer.MAX_VALUE).rows().stream()
        .map(RowPage.Row::key)
        .toList();
  }

  private void assertScan(Place from, Place to) {
    assertThat(scan(versions, from.key(), to.key())).isEqualTo(listed(model.subMap(from, to)));
  }

  private static List<List<?>> scan(KeyValueReader reader, byte[] from, byte[] to) {
    List<List<?>> found = new ArrayList<>();
    try (KeyValueReader.Scan scan = reader.scan(from, to)) {
      while (scan.next()) {
        found.add(List.of(Place.of(scan.key()), Arrays.hashCode(scan.value())));
      }
    }
    return found;
  }

  private static List<List<?>> listed(Map<Place, Version> versions) {
    List<List<?>> all = new ArrayList<>();
    versions.forEach((place, it) -> all.add(List.of(place, Arrays.hashCode(it.row()))));
    return all;
  }
}
