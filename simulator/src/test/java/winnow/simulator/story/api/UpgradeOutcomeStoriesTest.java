package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.model.message.Api;
import winnow.model.message.Order;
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
  void anUndoOfLinksIsMadeThoughAnotherParentHasDroppedItsObject() {
    story.order(new Order.Pause("accident"));
    long document = story.child(folder);
    long page = story.child(folder);
    long tid = story.unlink(folder, document);
    story.link(page, document);
    story.unlink(page, document);
    story.commit(draft -> draft.write(folder));
    story.world.runFor(30_000);
    Order.Ticket ticket = story.ask(story.client::newTicket);

    assertThatNoException().isThrownBy(() -> story.ask(story.client.undo(ticket, tid, true)));
  }

  @Test
  void anUndoThatWouldDetachWhatALaterCommitLeftThereIsRefused() {
    long document = story.child(Story.ROOT);
    long tid = story.link(folder, document);
    story.unlink(Story.ROOT, document);
    Order.Ticket ticket = story.ask(story.client::newTicket);

    assertThatThrownBy(() -> story.ask(story.client.undo(ticket, tid, false)))
        .hasMessageContaining("It would leave detached");
  }

  @Test
  void anUndoThatOnlyPutsAnOrphanBackInTheTrashIsMade() {
    long orphan = story.newId();
    story.commit(draft -> draft.create(orphan));
    var undo = new Api.Undo(story.link(folder, orphan), false, false);
    Order.Ticket ticket = story.ask(story.client::newTicket);

    assertThatNoException().isThrownBy(() -> story.ask(story.client.undo(ticket, undo)));
  }

  @Test
  void lateCopiesOfUndatedPartsDoNotDenyTheirCommit() {
    List<Api.Transaction> parts =
        LongStream.of(folder, story.child(ROOT), story.child(ROOT))
            .mapToObj(id -> story.transaction(16, draft -> draft.write(id)))
            .toList();
    story.fleet.dismissOracle();
    List<Function<Database, Api.Vote>> prepares = new ArrayList<>();
    List<Long> tids = new ArrayList<>();
    for (Api.Transaction part : parts) {
      var own = new Api.Transaction(part.requestId(), List.of(), List.of());
      long[] names = {direct.ask(it -> it.stage(part, LEASE.ms())).part()};
      prepares.add(it -> it.prepare(own, names, LEASE, (_, work) -> work.get()));
      direct.ask(prepares.getLast());
      tids.add(direct.ask(it -> it.finish(part.requestId())));
    }
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    Api.Transaction fresh = story.transaction(16, draft -> draft.write(ROOT));
    for (Api.Transaction part : List.of(parts.get(0), parts.get(1), fresh)) {
      direct.ask(it -> it.stage(part, LEASE.ms()));
    }

    OptionalLong aborted = direct.ask(it -> it.abort(parts.get(0).requestId()));
    assertThat(aborted).hasValue(tids.get(0));
    assertThat(direct.ask(prepares.get(2)))
        .as("without its parts")
        .isEqualTo(new Api.Finished(tids.get(2)));
    story.world.runFor(2 * LEASE.ms());
    long finished = direct.ask(it -> it.finish(parts.get(1).requestId()));
    assertThat(finished).isEqualTo(tids.get(1));
    assertThat(answer(it -> it.finish(fresh.requestId()))).isEqualTo("EXPIRED");
  }

  @Test
  void theEndOfANewRequestIsCertain() {
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    String prefix = "after/" + story.oracle.lastCommit() + "/";

    assertThat(answer(it -> it.abort(prefix + "aborted"))).isEqualTo("no error");
    assertThat(answer(it -> it.finish(prefix + "finished"))).isEqualTo("EXPIRED");
  }
}
