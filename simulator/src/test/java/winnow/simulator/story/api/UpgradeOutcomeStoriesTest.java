package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.ledger.CommitCalls;
import winnow.ledger.PrepareCalls;
import winnow.model.log.RequestKey;
import winnow.model.message.Api;
import winnow.simulator.story.Story;

/** Dates tell new requests from late copies also before an upgrade is finalized. */
class UpgradeOutcomeStoriesTest extends OutcomeStories {
  UpgradeOutcomeStoriesTest() {
    super(Story.beforeFinalizing());
  }

  @Test
  void aLateCopyDoesNotConflictWithItsOwnCommit() {
    Api.Transaction late = dated(story.transaction(16, draft -> draft.write(folder)));
    story.tryOnce(late);
    story.world.runFor(UNTIL_FORGOTTEN_MS);

    assertThat(
            List.of(
                answer(it -> it.prepare(late, KEEPING_LOCKS)),
                answer(it -> it.commit(late)),
                answer(it -> it.prepare(late, new long[] {1}, LEASE, (_, work) -> work.get()))))
        .containsOnly("FORGOTTEN");
    assertThat(story.status().prepared().oldest()).as("those that hold locks").isEmpty();
    assertThat(answer(it -> it.stage(late, LEASE.ms()))).isEqualTo("FORGOTTEN");
    assertThat(answer(it -> it.abort(late.requestId()))).isEqualTo("FORGOTTEN");
  }

  @Test
  void theEndOfANewRequestIsCertain() {
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    String prefix = "after/" + story.oracle.lastCommit() + "/";

    assertThat(answer(it -> it.abort(prefix + "aborted"))).isEqualTo("no error");
    assertThat(answer(it -> it.finish(prefix + "finished"))).isEqualTo("EXPIRED");

    // A gateway of release 0.3.0 sends these for a refused prepare, and for two aborts.
    var refused = new RequestKey(1, 2, 3);
    story.forge(new CommitCalls.Recall(refused));
    assertThat(story.forge(new PrepareCalls.Abort(refused.withContent(4), 0)))
        .isInstanceOf(CommitCalls.Aborted.class);
    assertThat(story.forge(new PrepareCalls.Abort(new RequestKey(5, 6, 4), 0)))
        .isInstanceOf(CommitCalls.RefusedBefore.class);
  }
}
