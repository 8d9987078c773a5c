package winnow.replica.partition.generation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.KeyValues.Change;
import winnow.runtime.Keys;
import winnow.runtime.Unavailable;
import winnow.world.World;

class RevertibleTableTest {
  private static final int ROWS = 30;
  private static final int ROW_BYTES = 400_000;

  private final KeyValues table = new World(1).host("a").disk().openKeyValues("rows");
  private final List<Change> deletes =
      IntStream.range(0, ROWS).mapToObj(row -> new Change(key(row), null)).toList();
  private final List<Long> bytesOfWrites = new ArrayList<>();
  private int writesBeforeACrash = Integer.MAX_VALUE;

  @BeforeEach
  void writeWideRows() {
    table.write(
        IntStream.range(0, ROWS).mapToObj(row -> new Change(key(row), value(row))).toList());
    RevertibleTable.begin(table);
  }

  @Test
  void aSaveThatDeletesWideRowsHoldsOnlyAFewAtOnce() {
    new RevertibleTable(watched()).write(deletes);

    assertThat(bytesOfWrites).isNotEmpty().allMatch(bytes -> bytes < 4 * ROW_BYTES);
    assertThat(deletes).allMatch(change -> table.get(change.key()) == null);
    assertHasAllRows(new EarlierRows(table));
    RevertibleTable.revert(table);
    assertHasAllRows(table);
  }

  @Test
  void aCrashInTheMiddleOfThatSaveChangesNoRow() {
    writesBeforeACrash = 3;
    assertThatThrownBy(() -> new RevertibleTable(watched()).write(deletes))
        .isInstanceOf(Unavailable.class);
    assertHasAllRows(table);
    assertHasAllRows(new EarlierRows(table));

    new RevertibleTable(table).write(deletes);
    RevertibleTable.revert(table);
    assertHasAllRows(table);
  }

  private KeyValues watched() {
    return Reflection.newProxy(
        KeyValues.class,
        (_, method, arguments) -> {
          if (method.getName().equals("write") && arguments[0] instanceof List<?> changes) {
            if (bytesOfWrites.size() == writesBeforeACrash) {
              throw new Unavailable("the node has crashed");
            }
            bytesOfWrites.add(changes.stream().mapToLong(it -> bytesOf((Change) it)).sum());
          }
          return method.invoke(table, arguments);
        });
  }

  private static long bytesOf(Change change) {
    return change.value() == null ? 0 : change.value().length;
  }

  private static void assertHasAllRows(KeyValueReader rows) {
    assertThat(IntStream.range(0, ROWS))
        .allMatch(row -> Arrays.equals(rows.get(key(row)), value(row)));
  }

  private static byte[] key(int row) {
    return Keys.of('k', row);
  }

  private static byte[] value(int row) {
    byte[] value = new byte[ROW_BYTES];
    Arrays.fill(value, (byte) row);
    return value;
  }
}
