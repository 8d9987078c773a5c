package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** The stories about a request's outcome that run at both cluster versions, and their tools. */
abstract class OutcomeStories {
  static final long UNTIL_FORGOTTEN_MS = 11 * 60_000;
  static final Api.Lease LEASE = new Api.Lease(10_000, false);
  static final Api.Lease KEEPING_LOCKS = new Api.Lease(Api.MAX_LEASE_MS, true);

  final Story story;
  final Rewind direct;
  final long folder;

  OutcomeStories(Story story) {
    this.story = story;
    direct = new Rewind(story);
    folder = story.child(Story.ROOT);
  }

  @Test
  void datedPartsThatLapseAfterAnElectionAreCertainlyAborted() {
    story.world.runFor(UNTIL_FORGOTTEN_MS);
    Api.Transaction part = dated(story.transaction(16, draft -> draft.write(folder)));
    var own = new Api.Transaction(part.requestId(), List.of(), List.of());
    long[] names = {story.ask(() -> story.client.stage(part, LEASE.ms()))};
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(2 * LEASE.ms());

    assertThat(
            List.of(
                answer(it -> it.commit(part)),
                answer(it -> it.stage(part, LEASE.ms())),
                answer(it -> it.prepare(own, names, LEASE, (_, work) -> work.get())),
                answer(it -> it.finish(own.requestId()))))
        .containsOnly("EXPIRED");
    assertThat(story.ask(() -> story.client.abort(own.requestId()))).isZero();
  }

  static Function<Database, Api.Vote> inParts(Api.Transaction own, Api.Transaction part) {
    return it ->
        it.prepare(
            own, new long[] {it.stage(part, LEASE.ms()).part()}, LEASE, (_, work) -> work.get());
  }

  Api.Transaction anotherPartOf(Api.Transaction part) {
    List<Api.Put> more = story.transaction(16, draft -> draft.write(Story.ROOT)).writes();
    return new Api.Transaction(part.requestId(), more, List.of());
  }

  String answer(Function<Database, ?> call) {
    Refusal refusal = refusal(call);
    return refusal == null ? "no error" : refusal.code().name();
  }

  Refusal refusal(Function<Database, ?> call) {
    return catchThrowableOfType(Refusal.class, () -> direct.ask(call));
  }

  Api.Transaction dated(Api.Transaction bare) {
    String id = "after/" + story.oracle.lastCommit() + "/" + bare.requestId();
    return new Api.Transaction(id, bare.writes(), bare.edits(), bare.checks(), bare.metadata());
  }
}
