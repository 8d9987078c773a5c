package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.Refusal.Code;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** An undated request is refused, and its id may then commit other content. */
class RefusedIdStoriesTest {
  private final Story story = new Story();
  private final Rewind direct = new Rewind(story);
  private final long folder = story.child(ROOT);

  @BeforeEach
  void forgetTheFounding() {
    story.world.runFor(OutcomeStories.UNTIL_FORGOTTEN_MS);
  }

  @ParameterizedTest
  @EnumSource(names = {"CONFLICT", "DANGLING_REFERENCE", "RECLAIMED", "TOO_LARGE"})
  void aLateCopyDoesNotDenyWhatItsIdCommittedSince(Code code) {
    Api.Transaction refused = refusedFor(code);
    assertRefused(code, it -> it.commit(refused));
    List<Api.Put> other = story.transaction(16, draft -> draft.write(ROOT)).writes();
    Api.Transaction later = story.transaction(16, draft -> draft.create(story.newId()));
    story.fleet.dismissOracle();
    direct.ask(it -> it.commit(new Api.Transaction(refused.requestId(), other, List.of())));
    story.world.runFor(5_000);
    direct.ask(it -> it.commit(later));
    story.world.runFor(OutcomeStories.UNTIL_FORGOTTEN_MS);
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertRefused(code, it -> it.commit(refused));
    assertRefused(code, it -> it.prepare(refused, OutcomeStories.LEASE));

    assertRefused(Code.FORGOTTEN, it -> it.abort(refused.requestId()));
  }

  @Test
  void anAbortJustAfterTheRefusalAndItsRepeatIsCertain() {
    Api.Transaction refused = refusedFor(Code.DANGLING_REFERENCE);
    assertRefused(Code.DANGLING_REFERENCE, it -> it.commit(refused));
    story.restart(story.fleet.nodes(Role.LEDGER));
    assertRefused(Code.DANGLING_REFERENCE, it -> it.commit(refused));

    assertThat(story.ask(() -> story.client.abort(refused.requestId()))).isZero();
  }

  private Api.Transaction refusedFor(Code code) {
    return switch (code) {
      case CONFLICT -> writeOfALockedObject();
      case RECLAIMED -> editOfAReclaimedObject();
      case TOO_LARGE -> emptyingOfWideObjects();
      default -> story.transaction(16, draft -> draft.link(folder, story.newId()));
    };
  }

  private Api.Transaction writeOfALockedObject() {
    Api.Transaction holder = story.transaction(16, draft -> draft.write(folder));
    story.ask(() -> story.client.prepare(holder, OutcomeStories.LEASE));
    return story.transaction(16, draft -> draft.write(folder));
  }

  private Api.Transaction editOfAReclaimedObject() {
    long gone = story.child(ROOT);
    story.unlink(ROOT, gone);
    story.settle();
    List<Api.Put> writes = story.transaction(16, draft -> draft.write(folder)).writes();
    List<Api.Edit> edits = List.of(new Api.Edit(gone, new long[] {ROOT}, new long[0]));
    return new Api.Transaction("edit", writes, edits, List.of(), new byte[0]);
  }

  private Api.Transaction emptyingOfWideObjects() {
    story.order(new Order.Hold("keep", 2 * OutcomeStories.UNTIL_FORGOTTEN_MS));
    List<Long> wide = Stream.generate(story::newId).limit(5).toList();
    for (long id : wide) {
      story.commit(draft -> draft.write(id).addAll(Collections.nCopies(Api.MAX_REFS, ROOT)));
    }
    return story.transaction(16, draft -> wide.forEach(id -> draft.write(id).clear()));
  }

  private void assertRefused(Code code, Function<Database, ?> call) {
    assertThatThrownBy(() -> direct.ask(call), "expected %s", code)
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }
}
