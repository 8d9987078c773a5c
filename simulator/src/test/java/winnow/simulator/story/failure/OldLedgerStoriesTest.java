package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.Database;
import winnow.model.Access;
import winnow.model.Lineage;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Token;
import winnow.model.Topology;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.model.message.TokenCalls;
import winnow.replica.Membership;
import winnow.replica.Peers;
import winnow.replica.partition.generation.Generation;
import winnow.replica.routing.RoutingCalls;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** What a ledger may do once it is, or may be, an older copy. */
class OldLedgerStoriesTest {
  private static final Token WEB = new Token("web", "a".repeat(64), Access.APPLICATION, 0);
  private static final Token FIRED = new Token("fired", "b".repeat(64), Access.OPERATOR, 0);

  enum WayBack {
    FORCED,
    DECLARED,
    NOTICED
  }

  private Story story;
  private Rewind rewind;

  /** No node can tell this from a ledger that has since got other members, and still runs. */
  @Test
  void aLoneMemberCommitsNothingWhileMostStoresAreAheadOfIt() {
    begin(1);
    rewind.copyLedger("store-3");
    story.child(Story.ROOT);
    story.world.runFor(10_000);
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    rewind.startEveryNode();

    Promise<Long> commit = rewind.begin(OldLedgerStoriesTest::writeTheRoot);
    story.world.runFor(30_000);
    assertThat(commit.isDone()).as("the commit was answered").isFalse();

    story.fleet.node("store-1").wipe();
    rewind.startEveryNode();
    assertThat(rewind.finish(commit)).isPositive();
  }

  @Test
  void norDoesItAnswerAReadOrEndATransactionThatHasSinceCommitted() {
    begin(1);
    Api.Transaction save = story.transaction(1, draft -> draft.write(Story.ROOT));
    story.ask(() -> story.client.prepare(save, new Api.Lease(10_000, false)));
    rewind.copyLedger("store-3");
    story.ask(() -> story.client.finish(save.requestId()));
    story.world.runFor(10_000);
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    rewind.startEveryNode();

    Promise<?> read = rewind.begin(gateway -> gateway.read(new long[] {Story.ROOT}, 0));
    Promise<?> abort = rewind.begin(gateway -> gateway.abort(save.requestId()));
    story.world.runFor(30_000);

    assertThat(List.of(read.isDone(), abort.isDone())).as("answered").containsOnly(false);
    assertThat(story.counted("leases_expired")).isZero();
    assertThat(rewind.ask(Database::status).blockers()).anyMatch(it -> it.contains("old copy"));
  }

  @Test
  void norWhileOneNodeKnowsOfLaterMembersThoughEveryStoreIsAsOld() {
    begin(1);
    Topology known = story.oracle.topology().orElseThrow();
    rewind.copyLedger("store-1", "store-2", "store-3");
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    Node witness = story.fleet.node("collector-1");
    Membership informed = runKnowingThreeMembers(witness.machine().address(), known);
    rewind.startEveryNode();

    Promise<Long> commit = rewind.begin(OldLedgerStoriesTest::writeTheRoot);
    Promise<Long> order = rewind.begin(it -> it.order(Optional.empty(), new Order.Pause("")));
    story.world.runFor(30_000);
    assertThat(commit.isDone()).as("the commit was answered").isFalse();
    assertThat(order.isDone()).as("the order was answered").isFalse();
    assertThat(rewind.ask(Database::status).blockers()).anyMatch(it -> it.contains("ledger-3"));

    Topology newer = informed.topology();
    informed.learn(
        known.withTerm(new Lineage.Term(8, known.version())).withVersion(Long.MAX_VALUE));
    assertThat(informed.topology()).as("after the stray member's topology").isEqualTo(newer);

    story.fleet.nodes().forEach(node -> node.machine().crash());
    rewind.startEveryNode();
    assertThat(rewind.ask(OldLedgerStoriesTest::writeTheRoot)).isPositive();
  }

  @Test
  void norOnceSuchANodeHasCalledThatItsDiskDoesNotKnow() {
    begin(1);
    Topology known = story.oracle.topology().orElseThrow();
    rewind.copyLedger("store-1", "store-2", "store-3");
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    runKnowingThreeMembers("added-later", known);
    rewind.startEveryNode();
    story.world.runFor(5_000);

    Promise<Long> commit = rewind.begin(OldLedgerStoriesTest::writeTheRoot);
    story.world.runFor(30_000);

    assertThat(commit.isDone()).as("the commit was answered").isFalse();
  }

  @Test
  void norIfItHasHandedOverToOneOtherMember() {
    begin(1);
    Topology known = story.oracle.topology().orElseThrow();
    rewind.copyLedger("store-1", "store-2", "store-3");
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    runKnowing("added-later", known, List.of("ledger-2"));
    rewind.startEveryNode();
    story.world.runFor(5_000);

    Promise<Long> commit = rewind.begin(OldLedgerStoriesTest::writeTheRoot);
    story.world.runFor(30_000);

    assertThat(commit.isDone()).as("the commit was answered").isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ledger-1,ledger-2,ledger-4", "ledger-1,ledger-2,ledger-3,ledger-4"})
  void aRunningNodeFollowsFoundersThatAreRestoredFromBeforeAChangeOfMembers(String changed) {
    begin(3);
    Topology known = story.oracle.topology().orElseThrow();
    rewind.copyLedger();
    rewind.loseLedger();
    Membership running = runKnowing("running", known, List.of(changed.split(",")));

    story.fleet.nodes(Role.LEDGER).forEach(Node::startAsRestored);
    story.world.runFor(30_000);

    assertThat(running.ledgers()).containsExactly("ledger-1", "ledger-2", "ledger-3");
  }

  @Test
  void aStoreKeepsLaterCommitsThoughAnOldLedgerGivesItNoPartition() {
    story = new Story(1, new Layout(1, 0, 1, 1, 1, 2, 600_000, CollectorTuning.STANDARD));
    rewind = new Rewind(story);
    rewind.copyLedger("store-1");
    List<Runnable> putBack =
        story.fleet.nodes().stream()
            .filter(it -> it.role() != Role.LEDGER)
            .map(Node::backUp)
            .toList();
    rewind.startEveryNode();
    story.fleet.quorum().depose(0);
    Node added = story.fleet.add(Role.STORE);
    story.world.runFor(60_000);
    story.child(Story.ROOT);
    story.world.runFor(10_000);
    assertThat(Generation.all(added.machine().disk(), 0)).isNotEmpty();

    story
        .world
        .wires()
        .drop(
            it ->
                it.from().equals(added.machine().address())
                    && it.to().equals(story.fleet.nodes(Role.LEDGER).getFirst().machine().address())
                    && !(it.request() instanceof RoutingCalls.AwaitChange));
    putBack.forEach(Runnable::run);
    // The store has gone on past the TID at which the old ledger's topology is made.
    story.fleet.nodes(Role.LEDGER).getFirst().machine().jumpClock(-20_000);
    rewind.loseLedger();
    rewind.startEveryNode();
    story.world.runFor(60_000);

    assertThat(Generation.all(added.machine().disk(), 0)).isNotEmpty();
  }

  private Membership runKnowingThreeMembers(String address, Topology before) {
    return runKnowing(address, before, List.of("ledger-1", "ledger-2", "ledger-3"));
  }

  /** The simulated ledger cannot change, so the node is told what it would then have heard. */
  private Membership runKnowing(String address, Topology before, List<String> members) {
    List<String> founders =
        story.fleet.nodes(Role.LEDGER).stream().map(node -> node.machine().address()).toList();
    var peers = new Peers(new Member(address, Role.COLLECTOR, address, ""), founders);
    long tid = story.oracle.position();
    Membership membership = new Membership(story.world.host(address), peers);
    membership.learn(
        before
            .withTerm(new Lineage.Term(7, tid))
            .withLedger(new Topology.Ledger(members, List.of(), List.of()))
            .withVersion(tid + 1));
    return membership;
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/once-lone-member-undid-commits.md",
      withExceptions = AssertionError.class)
  void norWhileOnlyARestartedStoreIsAheadOfIt() {
    begin(1);
    rewind.copyLedger("store-2", "store-3");
    story.child(Story.ROOT);
    story.world.runFor(10_000);
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    rewind.startEveryNode();

    Promise<Long> commit = rewind.begin(OldLedgerStoriesTest::writeTheRoot);
    story.world.runFor(30_000);

    assertThat(commit.isDone()).as("the commit was answered").isFalse();
  }

  @Test
  void aLoneMemberRestartsWithAStoreDown() {
    begin(1);
    story.fleet.node("store-3").machine().crash();
    story.restart(story.fleet.nodes(Role.LEDGER));

    assertThat(story.present(story.child(Story.ROOT))).hasSize(1);
  }

  @ParameterizedTest
  @EnumSource
  void aTokenWhoseRevocationMayBeLostHoldsOnlyOnceItIsAddedAgain(WayBack way) {
    begin(3);
    story.order(new Order.AddToken(WEB));
    story.order(new Order.AddToken(FIRED));
    rewind.copyLedger("store-3");
    story.order(new Order.RevokeToken(FIRED.name()));
    story.world.runFor(10_000);
    rewind.loseLedger();
    switch (way) {
      case FORCED -> rewind.forceRecovery();
      case DECLARED -> story.fleet.nodes(Role.LEDGER).forEach(Node::startAsRestored);
      case NOTICED -> rewind.startEveryNode();
    }
    story.world.runFor(5_000);
    assertThat(validTokens()).isEmpty();
    assertThat(rewind.ask(Database::status).blockers())
        .anyMatch(it -> it.contains("token reinstate"));

    rewind.ask(gateway -> gateway.order(Optional.empty(), new Order.AddToken(WEB)));
    story.world.runFor(10_000);
    story.restart(story.fleet.nodes(Role.LEDGER));
    story.world.runFor(10_000);

    assertThat(validTokens()).containsExactly(WEB);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/dead-tokens-worked-again.md",
      withExceptions = AssertionError.class)
  void aRevokedTokenStaysDeadThoughEveryNodeThatRunsHasGoneBackUnannounced() {
    begin(3);
    story.order(new Order.AddToken(FIRED));
    rewind.copyLedger();
    story.order(new Order.RevokeToken(FIRED.name()));
    story.world.runFor(10_000);
    rewind.loseLedger();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    story.fleet.nodes(Role.LEDGER).forEach(Node::start);
    story.fleet.nodes(Role.GATEWAY).forEach(Node::start);
    story.world.runFor(5_000);

    assertThat(validTokens()).isEmpty();
  }

  private void begin(int members) {
    story =
        new Story(
            1,
            new Layout(members, 0, 3, 3, 1, Story.PARTITIONS, 600_000, CollectorTuning.STANDARD));
    rewind = new Rewind(story);
  }

  private List<Token> validTokens() {
    TokenCalls.Changes all = rewind.ask(gateway -> gateway.tokenChanges(0));
    return all.entries().stream()
        .filter(it -> !it.isRevoked() && !it.isSuspendedBy(all.suspendedBelow()))
        .map(TokenCalls.Entry::token)
        .toList();
  }

  private static long writeTheRoot(Database gateway) {
    StoreCalls.Stored root = gateway.read(new long[] {Story.ROOT}, 0).objects().getFirst();
    var put = new Api.Put(root.id(), root.version(), root.refs(), new byte[1]);
    return gateway.commit(new Api.Transaction("late", List.of(put), List.of()));
  }
}
