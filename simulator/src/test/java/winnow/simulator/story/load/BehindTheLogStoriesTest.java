package winnow.simulator.story.load;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;
import static winnow.world.RequestNames.is;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.Role;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.replica.ReplicaTuning;
import winnow.replica.stream.StreamCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.Wires.Message;

/** A collector that is behind the log leaves its time to the log. */
class BehindTheLogStoriesTest {
  private static final int REQUESTS = 200;
  private static final long MISS_MS = 1_000;

  @Test
  void itsSweepsDoNotFailOneAfterAnother() {
    Story story = new Story();
    shortenPulls(story);
    long top = story.child(ROOT);
    List<Message> steps = new ArrayList<>();
    story.world.wires().watch(it -> note("SweepStep", it, steps));
    story.world.wires().refuse(BehindTheLogStoriesTest::asksAWitness);
    story.unlink(ROOT, top);
    story.world.runFor(Story.GRACE_MS + 3_000);
    Node owner = story.fleet.node(steps.getFirst().from());

    slowPulls(story, owner);
    story.world.runFor(3_000);
    long before = owner.counter("sweeps_retried");
    story.world.runFor(6_000);

    assertThat(before).isPositive();
    assertThat(owner.counter("sweeps_retried") - before).isLessThanOrEqualTo(1);
    story.world.wires().heal();
    story.settle();
  }

  /** It is never so far behind that the next copy would take it for stalled. */
  @Test
  void oneThatStaysALittleBehindHandsTheJudgeAndItsSweepsOn() {
    Story story = new Story();
    shortenPulls(story);
    long[] folder = story.folder(8, 1);
    Node first = story.judge();
    story.world.runFor(3_000);
    story
        .world
        .wires()
        .delay(
            it ->
                it.to().equals(first.name())
                        && it.reply() instanceof StreamCalls.Records records
                        && records.lagMs() < 4_000
                    ? 400
                    : 0);
    story.world.runFor(8_000);

    long detach = story.unlink(ROOT, folder[0]);
    for (int i = 0; i < 40; i++) {
      story.child(ROOT);
      story.world.runFor(500);
    }

    assertThat(story.oracle.verdicts().judged().through()).isGreaterThan(detach);
    assertThat(story.present(folder)).isEmpty();
    story.world.wires().heal();
    story.settle();
  }

  @Test
  void theJudgesShortRequestsTakeTurns() {
    Story story = new Story();
    shortenPulls(story);
    Message ask = askOfAJudgeThatNeverEnds(story);
    assertThat(msToAnswerMany(story, ask)).as("while it keeps up").isLessThan(100);

    slowPulls(story, story.fleet.node(ask.to()));
    story.world.runFor(4_000);

    assertThat(msToAnswerMany(story, ask)).isGreaterThan(REQUESTS);
  }

  /** Its answers are not cut short, so only the time that they take shows that it is behind. */
  @Test
  void soTheyDoWhileItIsSlowToApply() {
    Story story = new Story();
    long first = story.ask(() -> story.client.allocate(1 << 17));
    long[] others = LongStream.range(0, 4_096).map(i -> first + 32 * i).toArray();
    story.commit(1, draft -> Arrays.stream(others).forEach(id -> draft.create(id).link(ROOT, id)));
    story.world.runFor(10_000);
    story.restart(story.fleet.nodes(Role.COLLECTOR));
    story.world.runFor(5_000);
    Message ask = askOfAJudgeThatNeverEnds(story);
    Node slow = story.fleet.node(ask.to());
    slow.machine().disk().cache().evict(1);
    msToAnswerMany(story, ask);

    slow.machine().disk().cache().evict(1_000 * MISS_MS);
    story.commit(draft -> Arrays.stream(others).skip(2_000).forEach(id -> draft.link(id, ROOT)));
    long longestMs = 0;
    for (int i = 0; i < 16; i++) {
      story.world.runFor(300);
      longestMs = Math.max(longestMs, msToAnswerMany(story, ask));
    }

    assertThat(longestMs).isBetween((long) REQUESTS, MISS_MS - 1);
  }

  private static Message askOfAJudgeThatNeverEnds(Story story) {
    long[] folder = story.folder(2_100, 1);
    story.world.runFor(5_000);
    List<Message> asks = new ArrayList<>();
    story.world.wires().watch(it -> note("GetSupports", it, asks));
    story.world.wires().drop(BehindTheLogStoriesTest::isPiece);
    story.unlink(ROOT, folder[0]);
    story.world.runUntil(() -> !asks.isEmpty());
    story.world.runFor(1_000);
    return asks.getFirst();
  }

  private static void note(String name, Message message, List<Message> asks) {
    if (is(name, message.request())) {
      asks.add(message);
    }
  }

  private static boolean asksAWitness(Message message) {
    return is("Report", message.request()) && message.to().startsWith("collector");
  }

  private static boolean isPiece(Message message) {
    return message.request() instanceof LedgerCalls.Submit submit
        && submit.record() instanceof JudgeRecord.Piece;
  }

  private static long msToAnswerMany(Story story, Message ask) {
    long beganMs = story.world.millis();
    int[] answers = {0};
    story
        .world
        .wires()
        .watch(it -> answers[0] += it.to().equals("forger") && it.reply() != null ? 1 : 0);
    for (int i = 0; i < REQUESTS; i++) {
      story.send(ask.to(), ask.request());
    }
    story.world.runUntil(() -> answers[0] == REQUESTS);
    return story.world.millis() - beganMs;
  }

  static void shortenPulls(Story story) {
    shortenPulls(story, 1);
  }

  static void shortenPulls(Story story, int batches) {
    ReplicaTuning usual = ReplicaTuning.STANDARD;
    var shortPulls = new ReplicaTuning.Following(1 << 20, batches, 2_000);
    story.world.tune(
        new ReplicaTuning(usual.scans(), usual.hedging(), shortPulls, usual.folding()));
    story.restart(story.fleet.nodes(Role.LEDGER));
  }

  private static void slowPulls(Story story, Node node) {
    story
        .world
        .wires()
        .delay(
            it ->
                it.to().equals(node.name()) && it.reply() instanceof StreamCalls.Records ? 400 : 0);
  }
}
