package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.ledger.feed.FeedCalls;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Story;
import winnow.world.MemoryDisk;

/** Damage in a ledger member's table. */
class LedgerDamageStoriesTest {
  private static final char FEED_PAGES = 'c';
  private static final char REQUEST_IDS = 'r';

  private final Story story = new Story();
  private final Api.Transaction transaction = story.transaction(16, it -> it.write(Story.ROOT));
  private final long tid = commitAndSave();
  private final Node leader = story.fleet.node(story.fleet.quorum().leader().orElseThrow());
  private final MemoryDisk disk = leader.machine().disk();
  private final String table = disk.tables("ledger").getFirst();

  @Test
  void aTableWithADamagedPageOfTheFeedIsReplacedAtTheNextStart() {
    disk.damageRows(table, FEED_PAGES);

    long previous = transaction.writes().getFirst().version();
    assertThat(story.ask(() -> story.client.changes(previous, 1, 0))).isEqualTo(tid);

    assertReplacedAtTheNextStart();
  }

  @Test
  void aRequestWhoseIdIsInADamagedRowIsNotMadeTwice() {
    disk.damageRows(table, REQUEST_IDS);

    assertThat(story.ask(() -> story.client.commit(transaction))).isEqualTo(tid);

    assertReplacedAtTheNextStart();
  }

  @Test
  void aLeaderThatCannotBeSparedFailsOnlyTheReadsThatMeetTheDamage() {
    others().getFirst().machine().crash();
    disk.damageRows(table, FEED_PAGES);

    assertThatThrownBy(() -> story.forge(new FeedCalls.GetPage(tid - 1)))
        .isInstanceOf(Unavailable.class);
    story.world.runFor(5_000);

    assertThat(leader.machine().isUp()).isTrue();
    assertThat(story.present(story.child(Story.ROOT))).hasSize(1);
  }

  @Test
  void damageThatIsMetWhileAPeerCopiesTheStateHasTheTableReplacedAfterwards() {
    Node emptied = others().getFirst();
    story.world.runFor(20_000);
    emptied.wipe();
    disk.damageRows(table, FEED_PAGES);

    emptied.start();
    story.rest.await("the damaged member to stop", () -> !leader.machine().isUp());

    story.child(Story.ROOT);
    assertReplacedAtTheNextStart();
  }

  @Test
  void aTableThatDoesNotOpenStaysUntilTheMemberIsProvenWithoutIt() {
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    disk.damage(table);
    for (int start = 0; start < 2; start++) {
      story.restart(List.of(leader));
      story.world.runFor(5_000);
      assertThat(disk.tables("ledger")).contains(table);
    }

    others().forEach(Node::start);
    story.rest.await("the damaged table to go", () -> !disk.tables("ledger").contains(table));
    story.settle();
  }

  private long commitAndSave() {
    story.order(new Order.SetGrace(60_000));
    long committed = story.ask(() -> story.client.commit(transaction));
    story.world.runFor(5_000);
    return committed;
  }

  private List<Node> others() {
    return story.fleet.nodes(Role.LEDGER).stream().filter(node -> !node.equals(leader)).toList();
  }

  private void assertReplacedAtTheNextStart() {
    assertThat(leader.machine().isUp()).isFalse();
    assertThat(disk.tables("ledger")).contains(table);
    leader.start();
    story.world.runFor(10_000);
    assertThat(leader.machine().isUp()).isTrue();
    assertThat(disk.tables("ledger")).hasSize(1).doesNotContain(table);
  }
}
