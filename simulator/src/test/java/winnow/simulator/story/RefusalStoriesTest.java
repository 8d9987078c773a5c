package winnow.simulator.story;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.database.gateway.Api;
import winnow.database.gateway.Refusal;

/** A final refusal says that no attempt at the request is ever stored. */
class RefusalStoriesTest {
  private final Story story = new Story();

  @Test
  @ExpectedToFail(
      value = "journal/bugs/refused-commit-stored-later.md",
      withExceptions = AssertionError.class)
  void anAttemptThatArrivesAfterItsRepeatWasRefusedIsRefusedToo() {
    long page = story.newId();
    long picture = story.newId();
    Api.Transaction early = creating(page, picture);
    Refusal first = catchThrowableOfType(Refusal.class, () -> commit(early));
    if (first.code() != Refusal.Code.DANGLING_REFERENCE) {
      throw first;
    }
    commit(creating(picture));

    assertThat(catchThrowableOfType(Refusal.class, () -> commit(early))).isNotNull();
  }

  private void commit(Api.Transaction transaction) {
    story.ask(() -> story.client.commit(transaction));
  }

  private static Api.Transaction creating(long id, long... refs) {
    return new Api.Transaction(
        "create " + id, List.of(new Api.Put(id, 0, refs, new byte[0])), List.of());
  }
}
