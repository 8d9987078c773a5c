package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.tuple;
import static winnow.simulator.story.Story.ROOT;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.model.Access;
import winnow.model.IdSet;
import winnow.model.Token;
import winnow.model.message.ActivityCalls;
import winnow.model.message.ActivityCalls.Activity;
import winnow.model.message.ActivityCalls.Filter;
import winnow.model.message.ActivityCalls.Kind;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.Order;
import winnow.model.message.TokenCalls;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;

/** The named tokens, and the log of who did what. */
class AuthorStoriesTest {
  private static final Filter ALL = new Filter("", Kind.ANY, new long[0]);

  private Story story = new Story();

  @Test
  void tokensOutliveStateCopiesAndARestart() {
    story.order(new Order.AddToken(token("web", 1)));
    story.order(new Order.AddToken(token("web", 1)));
    story.order(new Order.AddToken(token("old", 2)));
    story.order(new Order.AddToken(token("again", 3)));
    story.world.runFor(10_000);
    story.order(new Order.RevokeToken("old"));
    story.order(new Order.RevokeToken("again"));
    story.order(new Order.AddToken(token("again", 4)));
    TokenCalls.Changes before = tokens();

    story.replaceEveryLedgerMember();
    story.restart(story.fleet.nodes());

    assertThat(tokens().entries()).isEqualTo(before.entries());
    assertThat(tokens().checksum())
        .isEqualTo(before.entries().stream().mapToLong(TokenCalls.Entry::checksum).sum());
    assertThat(before.entries())
        .extracting(TokenCalls.Entry::token, TokenCalls.Entry::isRevoked)
        .containsExactly(
            tuple(token("web", 1), false),
            tuple(token("old", 2), true),
            tuple(token("again", 4), false));
  }

  @Test
  void whatWouldConfuseOrReviveATokenIsRefused() {
    story.order(new Order.AddToken(token("web", 1)));
    Order.Ticket early = story.ask(story.client::newTicket);
    story.order(new Order.AddToken(token("old", 2)));
    story.order(new Order.RevokeToken("old"));

    assertThat(refusal(new Order.AddToken(token("web", 3)))).contains("revoke it first");
    assertThat(refusal(new Order.AddToken(token("old", 2)))).contains("added before");
    assertThat(refusal(new Order.AddToken(token("other", 1)))).contains("added before");
    assertThat(refusal(new Order.AddToken(token("Operator", 3)))).contains("cluster's secret");
    assertThat(refusal(new Order.AddToken(token("a\033[2J", 3)))).contains("letters, digits");
    assertThat(refusal(new Order.AddToken(new Token("a", "00", Access.READER, 0)))).contains("hex");
    assertThat(refusal(new Order.RevokeToken("application"))).contains("rotation");
    assertThat(refusal(new Order.RevokeToken("wbe"))).contains("no token is named");
    assertThat(refusal(Optional.of(early), new Order.AddToken(token("old", 5))))
        .contains("another order revoked the token");
  }

  @Test
  void theLogIsSearchedAcrossSavesStateCopiesAndARestart() {
    story.order(new Order.SetGrace(3_600_000));
    long parent = story.child(ROOT);
    List<Long> detaches = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      long child = story.child(parent);
      detaches.addFirst(
          commitBy("ann", draft -> draft.describe(new byte[] {'x'}).unlink(parent, child)));
      story.world.runFor(1_500);
    }
    long moving = story.child(ROOT);
    long move = commitBy("bob", draft -> draft.unlink(ROOT, moving).link(parent, moving));
    ask(database -> database.order(Optional.empty(), new Order.Pause("why"), "bob"));
    for (int round = 0; round < 2; round++) {
      for (int limit : new int[] {1, 5, 1_000}) {
        assertThat(search(new Filter("ann", Kind.ANY, new long[0]), limit))
            .map(Activity::tid)
            .isEqualTo(detaches);
        assertThat(search(new Filter("", Kind.DETACH, new long[0]), limit))
            .map(Activity::tid)
            .isEqualTo(detaches);
        assertThat(search(new Filter("", Kind.ANY, new long[] {ROOT}), limit))
            .map(Activity::tid)
            .containsExactly(move);
        assertThat(search(new Filter("bob", Kind.DROP, new long[0]), limit))
            .map(Activity::tid)
            .containsExactly(move);
        assertThat(search(new Filter("bob", Kind.ANY, new long[0]), limit))
            .map(Activity::effect)
            .containsExactly("paused for 'why'", "");
      }
      assertThat(look(Longs.toArray(detaches)))
          .hasSize(12)
          .allMatch(it -> it.activity().author().equals("ann") && it.metadata()[0] == 'x');
      story.replaceEveryLedgerMember();
      story.restart(story.fleet.nodes());
    }
  }

  @Test
  void aDetachThatAwaitsApprovalKeepsItsAuthorButNotItsNote() {
    story.order(new Order.SetSweepLimit(5));
    long small = story.child(ROOT);
    long[] folder = story.folder(20, 10);
    long early = commitBy("bob", draft -> draft.unlink(ROOT, small));
    story.world.runFor(15_000);
    long asked = commitBy("ann", draft -> draft.describe(new byte[] {'x'}).unlink(ROOT, folder[0]));
    story.world.runFor(15_000);
    commitBy("bob", draft -> draft.write(ROOT));
    story.world.runFor(750_000);

    assertThat(look(early, asked))
        .extracting(it -> it.activity().author(), it -> it.metadata().length)
        .containsExactly(tuple("ann", 0));
    story.order(new Order.Approve(asked));
    story.world.runFor(60_000);
    assertThat(search(ALL, 100)).map(Activity::effect).containsExactly("approved " + asked);
  }

  @Test
  void aSearchOfTheTrashIsToldOfDetachesThatTheLogLacks() {
    story.order(new Order.Pause("checking"));
    long top = story.child(ROOT);
    story.forgetInARebuild(() -> story.unlink(ROOT, top));
    long built = story.commit(draft -> draft.write(ROOT));
    long late = story.unlink(ROOT, story.child(ROOT));
    story.world.runFor(5_000);

    assertThat(oldestAfter(0)).as("0 stands for what a build found").containsExactly(0, late);
    assertThat(oldestAfter(built)).containsExactly(late);
    assertThat(oldestAfter(late)).isEmpty();
    assertThat(look(0, late)).map(it -> it.activity().tid()).containsExactly(late);
  }

  private long[] oldestAfter(long since) {
    var selection = Selection.firstPage(since, 1_000).narrowedTo(IdSet.of(1));
    return ask(database -> database.preview(selection)).oldest().toArray();
  }

  private long commitBy(String author, Consumer<Draft> edit) {
    return story.tryOnce(story.transaction(8, edit).sentBy(author));
  }

  private List<Activity> search(Filter filter, int limit) {
    List<Activity> all = new ArrayList<>();
    for (long before = Long.MAX_VALUE; before != 0; ) {
      var search = new ActivityCalls.Search(0, before, filter, limit, true);
      ActivityCalls.Found found = ask(database -> database.activity(search));
      found.entries().forEach(it -> all.add(it.activity()));
      before = found.next();
    }
    return all;
  }

  private List<ActivityCalls.Noted> look(long... tids) {
    return ask(database -> database.activity(IdSet.of(tids)));
  }

  private TokenCalls.Changes tokens() {
    return ask(database -> database.tokenChanges(0));
  }

  private String refusal(Order order) {
    return refusal(Optional.empty(), order);
  }

  private String refusal(Optional<Order.Ticket> ticket, Order order) {
    return ask(database -> catchThrowable(() -> database.order(ticket, order)).getMessage());
  }

  private <T> T ask(Function<Database, T> question) {
    return story.ask(() -> story.client.unjudged(question));
  }

  private static Token token(String name, int text) {
    return new Token(name, Integer.toString(text).repeat(64), Access.APPLICATION, 0);
  }
}
