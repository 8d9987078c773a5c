package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.log.CollectorRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.SweepStep;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Outage;
import winnow.world.RequestNames;

/** A sweep's own search, which must also mind the uses since its horizon. */
class SpreadSweepStoriesTest extends SpreadSearchStories {
  SpreadSweepStoriesTest() {
    super(true);
  }

  @Test
  void aLinkFromAnOrphanThatTheMarksDoNotKnowOfRaisesNoAlarm() {
    detachAndSearchMostOfIt();
    Node first = story.fleet.node(coordinator);
    story.world.wires().drop(message -> isRequest(message, "Read"));
    long holder = story.newId();
    long linked = story.commit(draft -> draft.link(holder, linkNotWalkedBy(first)));
    first.machine().crash();
    while (story.oracle.window().time().floor() < linked) {
      keepInUse(holder, 500);
    }
    keepInUse(holder, 1_000);
    story.world.wires().heal();
    keepInUse(holder, LONG_ENOUGH_MS);

    assertThat(story.counted("searches_resumed")).isPositive();
    assertThat(story.counted("safety_alarms")).as("alarms").isZero();
    assertThat(story.present(chain)).hasSize(LINKS);
  }

  /** The review is cut off, so the gate never learns the top by which it could refuse the set. */
  @Test
  void marksFromBeforeTheLimitWasLoweredAreNotTakenOver() {
    long[] list = story.newIds(LINKS);
    int few = 80;
    story.commit(
        draft -> {
          draft.create(list).link(ROOT, list[0]).link(ROOT, list[few]);
          for (int i = 1; i < LINKS; i++) {
            draft.link(list[i - 1], list[i]);
          }
        });
    story.unlink(ROOT, list[0]);
    story.unlink(ROOT, list[few]);
    // The second top's turn passes meanwhile, so only the first one's sweep comes to the rest.
    keepInUse(list[0], 20_000);
    story.world.wires().drop(message -> isRequest(message, "GetRemains"));
    long spread = story.counted("searches_spread");
    story.world.runUntil(() -> story.counted("searches_spread") > spread);
    story.order(new Order.SetSweepLimit(100));
    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(story.present(list))
        .containsExactlyElementsOf(Arrays.stream(list).skip(few).boxed().toList());
  }

  @Test
  void theSetNamesEveryCopyThatAWorkerRead() {
    detach();
    Set<SweepRecord.Searched> asked = new HashSet<>();
    Set<SweepRecord.Searched> named = new HashSet<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (isRequest(message, "Deliver")) {
                asked.add(new SweepRecord.Searched(message.request().partition(), message.to()));
              }
            });
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof SweepRecord.Close close) {
            named.addAll(close.handover().searched());
          }
        });
    searchMostOfIt();
    Node lost = collectorOtherThanTheCoordinator();
    lost.machine().crash();
    story.world.runFor(LONG_ENOUGH_MS);

    asked.removeIf(copy -> copy.address().equals(lost.name()));
    assertThat(asked).isNotEmpty();
    assertThat(named).as("copies named").containsAll(asked);
  }

  @ParameterizedTest
  @ValueSource(classes = {SweepStep.Condemn.class, SweepStep.Close.class})
  void aStepThatTheLedgerMissesIsRepeatedAlone(Class<?> kind) {
    detachAndSearchMostOfIt();
    Outage outage =
        refuseForAWhile(it -> it instanceof SweepStep step && kind.isInstance(step.step()));

    assertAllGoesAfterReadingLittleAgain();
    assertThat(outage.hasBegun()).isTrue();
    assertThat(story.counted("sweeps_retried")).isZero();
  }

  @Test
  void aLostReportDoesNotHaveAnotherWitnessReadItsShareAgain() {
    detachAndSearchMostOfIt();
    SetMultimap<Integer, String> witnesses = HashMultimap.create();
    story
        .world
        .wires()
        .drop(
            message ->
                message.reply() != null
                    && RequestNames.is("EvidenceCalls$Report", message.request())
                    && witnesses.put(message.request().partition(), message.from())
                    && witnesses.size() == 1);

    assertAllGoesAfterReadingLittleAgain();
    assertThat(witnesses.keys().entrySet()).isNotEmpty().allMatch(each -> each.getCount() == 1);
  }

  @Test
  void aPurgeRepeatsAReleaseAndDoesNotReadItsRowsAgain() {
    detach();
    Outage outage =
        refuseForAWhile(
            it ->
                it instanceof LedgerCalls.Submit submit
                    && submit.record() instanceof CollectorRecord.Release);

    story.world.runFor(LONG_ENOUGH_MS);

    assertThat(outage.hasBegun()).isTrue();
    assertThat(story.counted("purge_rows_read")).isEqualTo(LINKS);
  }

  private Outage refuseForAWhile(Predicate<Object> kind) {
    Outage outage = new Outage(story, message -> kind.test(message.request()));
    story.world.wires().refuse(outage);
    return outage;
  }

  private void keepInUse(long id, long millis) {
    for (long ms = 0; ms < millis; ms += 500) {
      story.commit(draft -> draft.write(id));
      story.world.runFor(500);
    }
  }
}
