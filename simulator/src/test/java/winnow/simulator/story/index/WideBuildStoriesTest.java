package winnow.simulator.story.index;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.model.Role;
import winnow.model.log.LedgerRecord;
import winnow.model.message.Order;
import winnow.replica.RefillCalls;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires;

/** What a build's coordinator holds may grow with the partitions, but not with their square. */
class WideBuildStoriesTest {
  private static final List<String> TO_EVERY_PARTITION =
      List.of("GraphSender$Send", "GraphSender$Brief", "HintCalls$Step");

  @Test
  void fourTimesThePartitionsPutNoMoreThanSixTimesTheBytesInFlight() {
    Map<String, Long> few = mostBytesInFlight(16);
    Map<String, Long> many = mostBytesInFlight(64);

    assertThat(many).containsKeys("Send", "Step");
    many.forEach((kind, bytes) -> assertThat(bytes).as(kind).isLessThan(6 * few.get(kind)));
  }

  @Test
  void aBuildWhoseCopiesTakeMinutesToBeginIsMadeOnce() {
    Story story = new Story(1, new Layout(3, 0, 3, 3, 1, 64, 2_000, fourCallsAtOnce()));
    long[] kept = story.folder(8, 0);
    long last = story.oracle.lastCommit();
    story.runUntil(record -> record instanceof LedgerRecord.Cut cut && cut.index() > last);
    story.world.runFor(10_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    List<Long> attempts = story.watchBuildAttempts();
    story
        .world
        .wires()
        .delay(message -> message.request() instanceof RefillCalls.Begin ? 4_000 : 0);

    story.fleet.nodes(Role.COLLECTOR).forEach(Node::wipe);
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::start);
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);
    story.world.runFor(10_000);

    assertThat(attempts).as("builds begun").hasSize(1);
    assertThat(story.present(kept)).hasSameSizeAs(kept);
  }

  /** For each kind of request, its largest size times the most that were unanswered at once. */
  private static Map<String, Long> mostBytesInFlight(int partitions) {
    Story story = new Story(1, new Layout(3, 0, 3, 3, 1, partitions, 2_000, fourCallsAtOnce()));
    long[] kept = story.folder(4 * partitions, 0);
    long dropped = story.child(ROOT);
    story.order(new Order.Pause("to keep the garbage"));
    story.unlink(ROOT, dropped);
    Map<String, Long> unanswered = new HashMap<>();
    Map<String, Long> most = new HashMap<>();
    story.world.wires().watch(message -> count(message, unanswered, most));

    story.order(new Order.Rebuild());
    story.runUntil(record -> record instanceof LedgerRecord.Rebuilt);

    story.order(new Order.Resume());
    story.settle();
    assertThat(story.present(kept)).hasSameSizeAs(kept);
    assertThat(story.present(dropped)).isEmpty();
    return most;
  }

  static CollectorTuning fourCallsAtOnce() {
    CollectorTuning usual = CollectorTuning.STANDARD;
    return new CollectorTuning(
        usual.inlineLinks(),
        usual.chunkLinks(),
        usual.sweepCandidates(),
        usual.confirmRows(),
        usual.quickRows(),
        usual.followRows(),
        usual.condemnIds(),
        usual.purgeIds(),
        usual.cacheBytes(),
        usual.paging(),
        usual.searching(),
        new CollectorTuning.Sweeping(4, 2_048, 40, 2_000, 4, 131_072, 8),
        usual.early(),
        usual.spreading(),
        usual.storage());
  }

  private static void count(
      Wires.Message message, Map<String, Long> unanswered, Map<String, Long> most) {
    String kind = message.request().getClass().getSimpleName();
    if (TO_EVERY_PARTITION.stream().anyMatch(name -> RequestNames.is(name, message.request()))) {
      if (message.reply() == null) {
        most.merge(kind, unanswered.merge(kind, 1L, Long::sum) * message.bytes(), Math::max);
      } else {
        unanswered.merge(kind, -1L, Long::sum);
      }
    }
  }
}
