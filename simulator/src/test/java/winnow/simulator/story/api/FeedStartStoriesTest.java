package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.ledger.feed.ChangePage;
import winnow.ledger.feed.FeedCalls;
import winnow.ledger.feed.FeedTuning;
import winnow.model.Role;
import winnow.model.message.Order;
import winnow.model.message.Request;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.transfer.TransferClient;

/** A subscriber starts from a TID that is not a commit's. */
class FeedStartStoriesTest {
  private static final long BEYOND_THE_FEED_MS = FeedTuning.STANDARD.leastKeptMs() + 10_000;

  private final Story story = new Story();
  private final Rewind unjudged = new Rewind(story);

  @Test
  void fromAnExportAHoldOrAReadAtEither() {
    commit();
    long export = export();
    long hold = unjudged.ask(it -> it.order(Optional.empty(), new Order.Hold("scan", 600_000)));
    long read = unjudged.ask(it -> it.read(new long[] {ROOT}, hold)).tid();
    List<Long> starts = List.of(export, hold, read);
    starts.forEach(start -> assertThat(changes(start, 0).commits()).isEmpty());

    long next = commit();
    assertEachLeadsTo(next, starts);

    story.world.runFor(BEYOND_THE_FEED_MS);
    story.restart(story.fleet.nodes());
    assertEachLeadsTo(next, starts);
  }

  @Test
  void onMembersThatWereCopiedSince() {
    long export = export();
    long next = commit();
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      story.world.runFor(10_000);
      member.wipe();
      member.start();
    }

    assertEachLeadsTo(next, List.of(export));
    assertUnknown(export + 1);
  }

  @Test
  void fromAReadJustBelowACommit() {
    long next = commit();

    assertEachLeadsTo(
        next, List.of(unjudged.ask(it -> it.read(new long[] {ROOT}, next - 1)).tid()));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000})
  void andWaitsForTheFirstCommitLongerThanTheFeedReaches(long waitMs) {
    long after = export();
    for (int poll = 0; poll < 3; poll++) {
      story.world.runFor(waitMs == 0 ? BEYOND_THE_FEED_MS / 2 : 0);
      ChangePage page = changes(after, waitMs);
      assertThat(page.commits()).isEmpty();
      assertThat(page.through()).isGreaterThanOrEqualTo(after);
      after = page.through();
    }

    assertEachLeadsTo(commit(), List.of(after));
  }

  @Test
  void butAnIdleLedgerDoesNotKeepSuchTidsForEver() {
    long export = export();
    story.world.runFor(BEYOND_THE_FEED_MS);

    assertUnknown(export);
  }

  @Test
  void aCommitTooLargeForTheGatewaysCacheIsFetchedOnceForAllWhoAreBeforeIt() {
    story.world.tune(new FeedTuning(16, 100, 100, BEYOND_THE_FEED_MS));
    story.restart(story.fleet.nodes());
    long before = commit();
    story.folder(200, 1);
    long large = changes(before, 0).through();
    List<Request<?>> fetches = new ArrayList<>();
    story
        .world
        .wires()
        .delay(
            it -> {
              if (it.reply() == null
                  && it.request() instanceof FeedCalls.GetPage(long after)
                  && after < large) {
                fetches.add(it.request());
              }
              return 0;
            });

    for (int i = 0; i < 5; i++) {
      long newest = commit();
      assertThat(changes(large, 0).through()).isEqualTo(newest);
      assertThat(changes(before, 0).through()).isEqualTo(large);
    }

    assertThat(fetches).isEmpty();
  }

  private long commit() {
    return story.commit(draft -> draft.write(ROOT));
  }

  private long export() {
    story.world.runFor(500);
    TransferClient transferClient = Exporter.visitor(story.fleet);
    return story
        .world
        .call(transferClient.loop(), () -> Exporter.take(transferClient, _ -> {}))
        .tid();
  }

  private ChangePage changes(long after, long waitMs) {
    return unjudged.ask(gateway -> gateway.changes(after, 10, waitMs));
  }

  private void assertEachLeadsTo(long commit, List<Long> starts) {
    for (long start : starts) {
      for (long waitMs : List.of(0L, 1_000L)) {
        assertThat(changes(start, waitMs).commits())
            .extracting(ChangePage.Change::tid)
            .containsExactly(commit);
      }
    }
  }

  private void assertUnknown(long tid) {
    assertThatThrownBy(() -> changes(tid, 0))
        .hasMessageContaining("not one that this database gave within the last grace window");
  }
}
