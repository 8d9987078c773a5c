package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.view.View;
import winnow.replica.ReplicaTuning;
import winnow.replica.Slices;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.world.World;

class SlicesTest {
  private record Row(long id) implements View.Item {}

  private final World world = new World(1);
  private final Host host = world.host("store");
  private final Loop loop = host.newLoop("main");
  private final ScriptedReplica replica =
      world.call(loop, () -> new ScriptedReplica(host, loop, new ScriptedLog(), null));
  private final View<Row> oneRowAStep =
      (from, _, visitor) -> {
        visitor.accept(new Row(from));
        return from + 1;
      };
  private final Slices<View<Row>, Row> slices = new Slices<>(replica, _ -> oneRowAStep);
  private final List<Row> visited = new ArrayList<>();

  @Test
  void anIdleLaneTakesAWholeSlice() {
    assertThat(scan(0)).isEqualTo(ReplicaTuning.STANDARD.scans().sliceSteps());
  }

  @Test
  void aLaneWithTwelveCopiesAtItsLongestRestAnswersInTimeAndSkipsNothing() {
    replica.turnMs = 12 * 250;
    long began = world.millis();

    long next = scan(0);

    assertThat(world.millis() - began).isLessThan(10_000);
    assertThat(scan(next)).isEqualTo(4);
    assertThat(visited).extracting(Row::id).containsExactly(0L, 1L, 2L, 3L);
  }

  private long scan(long from) {
    return world.call(loop, () -> slices.scan(1, from, visited::add));
  }
}
