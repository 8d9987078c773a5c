package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import winnow.model.Access;
import winnow.model.Role;
import winnow.model.Token;
import winnow.model.message.Order;
import winnow.model.message.TokenCalls;
import winnow.simulator.story.Story;

/** Named tokens expire by the time of day, which may jump. */
class TokenExpiryStoriesTest {
  private static final long HOUR_MS = 3_600_000;

  private final Story story = new Story();

  @Test
  void anExpiredTokenStaysSoWhenEveryClockGoesBack() {
    addWithLifetime("a", 20_000);
    assertThat(hasExpired()).isFalse();
    story.world.runFor(21_000);
    assertThat(hasExpired()).isTrue();

    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().jumpClock(-HOUR_MS));
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(hasExpired()).isTrue();
    addWithLifetime("b", 20_000);
    assertThat(hasExpired()).as("the next token of that name").isFalse();
  }

  @Test
  void theLeadersClockAloneNeitherEndsATokenNorKeepsOne() {
    addWithLifetime("a", 20_000);

    jumpTheLeadersClock(HOUR_MS);
    story.world.runFor(5_000);
    assertThat(hasExpired()).isFalse();

    jumpTheLeadersClock(-2 * HOUR_MS);
    story.world.runFor(16_000);
    assertThat(hasExpired()).isTrue();
  }

  @Test
  void tokensCanBeAddedOnceAJumpThatEndedAllOthersIsCorrected() {
    addWithLifetime("a", 20_000);
    long beforeMs = tokens().wallMs();
    for (long jumpMs : new long[] {HOUR_MS, -HOUR_MS}) {
      story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().jumpClock(jumpMs));
      story.world.runFor(2_000);
      assertThat(hasExpired()).isTrue();
    }

    story.order(
        new Order.AddToken(
            new Token("web", "b".repeat(64), Access.APPLICATION, beforeMs + 60_000)));

    assertThat(hasExpired()).isFalse();
  }

  private void jumpTheLeadersClock(long millis) {
    story.world.machine(story.fleet.quorum().leader().orElseThrow()).jumpClock(millis);
  }

  private void addWithLifetime(String digit, long millis) {
    long expiresAtMs = tokens().wallMs() + millis;
    story.order(
        new Order.AddToken(new Token("web", digit.repeat(64), Access.APPLICATION, expiresAtMs)));
  }

  private boolean hasExpired() {
    TokenCalls.Changes all = tokens();
    return all.entries().getFirst().hasExpiredAt(all.wallMs());
  }

  private TokenCalls.Changes tokens() {
    return story.ask(() -> story.client.unjudged(database -> database.tokenChanges(0)));
  }
}
