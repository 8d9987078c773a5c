package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.model.log.JudgeRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.simulator.cluster.Layout;
import winnow.simulator.story.Outage;
import winnow.simulator.story.Story;
import winnow.world.RequestNames;
import winnow.world.Wires.Message;

/** Whichever call fails, and whoever dies, the judge reads a detach about once. */
class WalkedOnceStoriesTest {
  private static final int TREE = 400;
  private static final int COLLECTORS = 6;
  private static final int COPIES = 3;
  private static final int PARTITIONS = 12;

  private static final Set<String> KINDS =
      Set.of(
          "GetTouched",
          "GetSupports",
          "FindFallen",
          "Read",
          "Follow",
          "Find",
          "Enlist",
          "Poll",
          "Deliver",
          "Fetch",
          "Piece",
          "Verdict");

  private static final Detach UNDISTURBED = new Detach().judge();

  /** One commit drops two trees with parent pointers, which share a live object. */
  private static final class Detach {
    final Story story;
    final List<String> calls = new ArrayList<>();
    private final long[] tops = new long[2];
    private long rowsBefore;
    private long tid;

    Detach() {
      CollectorTuning standard = CollectorTuning.STANDARD;
      var limits =
          new CollectorTuning(
              64,
              256,
              2_048,
              8,
              64,
              32_768,
              128,
              16_384,
              2 << 20,
              standard.paging(),
              standard.searching(),
              standard.sweeping(),
              new CollectorTuning.Early(8, 0, 0),
              new CollectorTuning.Spreading(8, 8, 64, 16, 256, 120_000, Integer.MAX_VALUE),
              standard.storage());
      story = new Story(1, new Layout(1, 0, 3, COLLECTORS, 1, PARTITIONS, Story.GRACE_MS, limits));
      story.order(new Order.Pause("so that only the judge reads"));
      long shared = story.child(story.child(ROOT));
      for (int i = 0; i < tops.length; i++) {
        long[] tree = story.treeWithParentPointers(TREE, 8);
        tops[i] = tree[0];
        tid = story.link(tree[TREE - 1], shared);
      }
      story.world.runUntil(this::isJudged);
      story.world.runFor(1_000);
      story.world.wires().watch(message -> calls.add(kindOf(message)));
    }

    Detach begin() {
      rowsBefore = story.counted("index_rows_read");
      tid = story.commit(draft -> draft.unlink(ROOT, tops[0]).unlink(ROOT, tops[1]));
      return this;
    }

    Detach judge() {
      return begin().finish();
    }

    Detach finish() {
      story.world.runUntil(this::isJudged);
      assertThat(story.oracle.verdicts().sizes().get(tid).objects()).isEqualTo(2 * TREE);
      return this;
    }

    long rowsRead() {
      return story.counted("index_rows_read") - rowsBefore;
    }

    int count(String kind) {
      return Collections.frequency(calls, kind);
    }

    /** Matches every call of this kind for a while, from the nth on. */
    Predicate<Message> outage(String kind, int nth) {
      return new Outage(story, message -> kindOf(message).equals(kind) && count(kind) >= nth);
    }

    void assertWalkedOnceDespiteTheOutage() {
      long beganMs = story.world.millis();
      judge();
      assertThat(story.world.millis() - beganMs).as("held up for").isGreaterThan(Outage.MS);
      assertThat(rowsRead()).as("rows read").isLessThan(UNDISTURBED.rowsRead() + TREE / 10);
      assertThat(story.counted("verdicts_retried")).as("attempts given up").isZero();
    }

    private boolean isJudged() {
      return story.oracle.verdicts().judged().through() >= tid;
    }
  }

  static Stream<Arguments> theFirstAndLastCallOfEachKind() {
    return KINDS.stream()
        .sorted()
        .flatMap(kind -> Stream.of(1, lastOf(kind)).distinct().map(nth -> Arguments.of(kind, nth)));
  }

  /** How often it polls depends on the time that the walk takes. */
  private static int lastOf(String kind) {
    assertThat(UNDISTURBED.calls).contains(kind);
    return UNDISTURBED.count(kind) - (kind.equals("Poll") ? 2 * COLLECTORS : 0);
  }

  @ParameterizedTest(name = "{0} {1}")
  @MethodSource("theFirstAndLastCallOfEachKind")
  void aCallThatEveryCopyRefusesIsRepeatedAlone(String kind, int nth) {
    Detach detach = new Detach();
    detach.story.world.wires().refuse(detach.outage(kind, nth));

    detach.assertWalkedOnceDespiteTheOutage();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Poll", "Deliver", "FindFallen", "Verdict"})
  void soIsOneThatGetsNoAnswer(String kind) {
    Detach detach = new Detach();
    detach.story.world.wires().drop(detach.outage(kind, lastOf(kind)));

    detach.assertWalkedOnceDespiteTheOutage();
  }

  @Test
  void aWorkerThatReachesNoOtherCostsOnlyItsShare() {
    Detach detach = new Detach().begin();
    detach.story.world.runUntil(() -> detach.rowsRead() > TREE / 2);
    String judge = detach.story.judge().name();
    String[] mute = {""};
    detach
        .story
        .world
        .wires()
        .refuse(
            message -> {
              boolean delivers = kindOf(message).equals("Deliver");
              if (delivers && mute[0].isEmpty() && !message.from().equals(judge)) {
                mute[0] = message.from();
              }
              return delivers && message.from().equals(mute[0]);
            });

    detach.finish();

    assertThat(detach.story.counted("search_shares_replaced")).isBetween(1L, PARTITIONS / 2L);
  }

  /** The judge's node takes its own workers with it, and theirs is the share that is read again. */
  @ParameterizedTest
  @ValueSource(strings = {"Piece", "Verdict"})
  void aNewJudgeAdoptsTheWalksThatHaveEnded(String kind) {
    Detach detach = new Detach();
    Predicate<Message> last = detach.outage(kind, lastOf(kind));
    detach.story.world.wires().drop(last);
    var first = detach.story.judge().machine();
    detach.begin().story.world.runUntil(() -> detach.count(kind) >= lastOf(kind));
    long walked = detach.rowsRead();

    first.crash();
    detach.story.world.wires().heal();
    detach.finish();

    assertThat(walked).isGreaterThan(2 * TREE);
    assertThat(detach.rowsRead() - walked).as("rows read again").isLessThan(2 * TREE / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"GetEvents", "GetRows", "Verdict"})
  void aBatchOutlastsACallThatFailsAtEveryCopy(String kind) {
    Story story = new Story();
    story.order(new Order.Pause("so that only the judge reads"));
    long folder = story.folder(5, 1)[0];
    story.world.runFor(2_000);
    Multiset<Integer> failures = HashMultiset.create();
    long untilMs = story.world.millis() + Outage.MS;
    story
        .world
        .wires()
        .refuse(
            message -> {
              boolean fails =
                  kind.equals("Verdict")
                      ? story.world.millis() < untilMs
                      : failures.count(message.request().partition()) < COPIES;
              return fails
                  && kindOf(message).equals(kind)
                  && failures.add(message.request().partition());
            });

    long tid = story.unlink(ROOT, folder);
    story.world.runUntil(() -> story.oracle.verdicts().judged().through() >= tid);

    assertThat(failures).hasSizeGreaterThanOrEqualTo(COPIES);
    assertThat(story.counted("verdicts_retried")).as("batches given up").isZero();
  }

  /** A record of the judge goes by its own name, and a reply has none. */
  private static String kindOf(Message message) {
    if (message.reply() != null) {
      return "";
    }
    if (message.request() instanceof LedgerCalls.Submit submit
        && submit.record() instanceof JudgeRecord record) {
      return record.getClass().getSimpleName();
    }
    return Stream.concat(KINDS.stream(), Stream.of("GetEvents", "GetRows"))
        .filter(kind -> !kind.equals("Piece") && !kind.equals("Verdict"))
        .filter(kind -> RequestNames.is(kind, message.request()))
        .findAny()
        .orElse("");
  }
}
