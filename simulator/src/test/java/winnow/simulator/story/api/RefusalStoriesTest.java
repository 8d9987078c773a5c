package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.gateway.Refusal;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** A final refusal says that no attempt at the request is ever stored. */
class RefusalStoriesTest {
  private final Story story = new Story();

  @Test
  void anAttemptThatArrivesAfterItsRepeatWasRefusedIsRefusedToo() {
    long page = story.newId();
    long picture = story.newId();
    Api.Transaction early = creating(page, picture);
    Refusal first = catchThrowableOfType(Refusal.class, () -> story.tryOnce(early));
    if (first.code() != Refusal.Code.DANGLING_REFERENCE) {
      throw first;
    }
    story.tryOnce(creating(picture));

    assertThat(catchThrowableOfType(Refusal.class, () -> story.tryOnce(early))).isNotNull();
  }

  @Test
  void aRefusalForAnIdThatIsNotYetGivenOutlastsEveryMemberOfTheLedger() {
    Api.Transaction early = creating(story.newId() + 500_000);
    story.fleet.dismissOracle();
    assertThat(refusalOf(early)).isEqualTo(Refusal.Code.INVALID);
    new Rewind(story).ask(gateway -> gateway.allocate(1_000_000));
    story.world.runFor(10_000);
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    story.fleet.nodes().forEach(Node::start);

    assertThat(refusalOf(early)).isEqualTo(Refusal.Code.INVALID);
  }

  @Test
  void aRefusalBindsNeitherOtherContentNorAnotherRequestId() {
    long page = story.newId();
    long other = story.newId();
    story.fleet.dismissOracle();
    long picture = story.newId();
    assertThat(refusalOf(creating(page, picture))).isEqualTo(Refusal.Code.DANGLING_REFERENCE);
    assertThat(refusalOf(creating(other, picture))).isEqualTo(Refusal.Code.DANGLING_REFERENCE);
    commit(creating(picture));

    commit(creating(page));
    commit(new Api.Transaction("again", creating(other, picture).writes(), List.of()));

    Api.Snapshot read = new Rewind(story).ask(it -> it.read(new long[] {page, other}, 0));
    assertThat(read.objects()).allMatch(object -> object.version() != 0);
  }

  @Test
  void aRepeatedRefusalBindsForTenMinutesOfItsOwn() {
    long picture = story.newId();
    Api.Transaction early = creating(story.newId(), picture);
    story.fleet.dismissOracle();
    refusalOf(early);
    story.world.runFor(590_000);
    refusalOf(early);
    story.world.runFor(40_000);
    commit(creating(picture));

    assertThat(refusalOf(early)).isEqualTo(Refusal.Code.DANGLING_REFERENCE);
  }

  private Refusal.Code refusalOf(Api.Transaction transaction) {
    Refusal refusal = catchThrowableOfType(Refusal.class, () -> commit(transaction));
    assertThat(refusal).as("the refusal").isNotNull();
    return refusal.code();
  }

  private void commit(Api.Transaction transaction) {
    new Rewind(story).ask(gateway -> gateway.commit(transaction));
  }

  private static Api.Transaction creating(long id, long... refs) {
    return new Api.Transaction(
        "create " + id, List.of(new Api.Put(id, 0, refs, new byte[0])), List.of());
  }
}
