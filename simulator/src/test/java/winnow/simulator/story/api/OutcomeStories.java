package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.function.Function;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.message.Api;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** What the stories about a request's outcome share. */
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

  String answer(Function<Database, ?> call) {
    Refusal refusal = refusal(call);
    return refusal == null ? "no error" : refusal.code().name();
  }

  Refusal refusal(Function<Database, ?> call) {
    return catchThrowableOfType(Refusal.class, () -> direct.ask(call));
  }

  Api.Transaction dated(Api.Transaction bare) {
    String id = "after/" + story.oracle.lastCommit() + "/" + bare.requestId();
    return new Api.Transaction(id, bare.writes(), bare.checks());
  }
}
