package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.ledger.CommitCalls;
import winnow.ledger.leader.LeadershipCheck;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.Request;
import winnow.model.message.StoreCalls;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** Reads that ask everyone at once, and creates that ask no store. All use one gateway's loop. */
class OneTripStoriesTest {
  private static final long TRIP_MS = 40;
  private static final long[] THE_ROOT = {ROOT};

  /** No gateway keeps an object this large, so a store is asked for it. */
  private static final int ROOT_BYTES = 20_000;

  private final Story story = new Story();
  private final Wires wires = story.world.wires();
  private final Rewind direct = new Rewind(story);

  OneTripStoriesTest() {
    story.order(new Order.SetGrace(600_000));
    story.commit(ROOT_BYTES, draft -> draft.write(ROOT));
    story.world.runFor(1_000);
    readRoot();
  }

  @Test
  void aReadTakesOneRoundTrip() {
    assertThat(roundTrips(gateway -> gateway.read(THE_ROOT, 0))).isEqualTo(1);
  }

  @Test
  void aCreateTakesOneRoundTripBesideTheLogs() {
    story.fleet.dismissOracle();

    assertThat(roundTrips(gateway -> gateway.commit(creating("new", story.newId())))).isEqualTo(1);
  }

  @Test
  void readsTurnAwayFromAFollowerThatIsDown() {
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      wires.drop(
          it ->
              it.from().equals("gateway-1")
                  && it.request().equals(new LeadershipCheck.GetTerm(member.name())));
      readRoot();

      assertThat(roundTrips(gateway -> gateway.read(THE_ROOT, 0))).isEqualTo(1);
      wires.heal();
    }
  }

  @Test
  void anEarlyAnswerFromBehindTheSnapshotIsNotKept() {
    wires.partition(names(Role.STORE), names(Role.LEDGER));
    long tid = story.commit(ROOT_BYTES, draft -> draft.write(ROOT));
    story.world.after(300, wires::heal);

    assertThat(readRoot().objects().getFirst().version()).as("the version read").isEqualTo(tid);
  }

  @Test
  void anEarlyAnswerDoesNotShowAsReclaimedWhatTheSnapshotReaches() {
    story.order(new Order.SetGrace(100));
    long id = story.child(ROOT);
    long written = story.commit(ROOT_BYTES, draft -> draft.write(id));
    wires.delay(
        it -> it.request() instanceof StoreCalls.ReadNewest && it.reply() == null ? 1_500 : 0);
    var read = direct.begin(gateway -> gateway.read(new long[] {id}, 0));
    story.world.runFor(20);
    story.unlink(ROOT, id);

    Api.Snapshot snapshot = direct.finish(read);

    assertThat(snapshot.objects().getFirst().state()).isEqualTo(StoreCalls.State.RECLAIMED);
    assertThat(snapshot.tid()).isGreaterThan(written);
  }

  @Test
  void anEarlyAnswerFromAheadOfTheSnapshotIsNotKept() {
    long before = story.commit(ROOT_BYTES, draft -> draft.write(ROOT));
    wires.delay(
        it -> it.request() instanceof StoreCalls.ReadNewest && it.reply() == null ? 500 : 0);
    var read = direct.begin(gateway -> gateway.read(THE_ROOT, 0));
    story.world.runFor(50);
    story.commit(ROOT_BYTES, draft -> draft.write(ROOT));

    Api.Snapshot snapshot = direct.finish(read);
    assertThat(snapshot.tid()).isEqualTo(before);
    assertThat(snapshot.objects().getFirst().version()).as("the version read").isEqualTo(before);
  }

  @Test
  void aDeposedLeadersAnswerIsNotTaken() {
    String deposed = story.fleet.quorum().leader().orElseThrow();
    Api.Transaction write = story.transaction(16, draft -> draft.write(ROOT));
    story.fleet.dismissOracle();
    // The first gateway gets answers to its reads, and no other news.
    wires.drop(
        it ->
            (it.from().equals("gateway-1") || it.to().equals("gateway-1"))
                && !isOnThePath(it.request()));
    wires.partition(List.of("store-1"), names(Role.LEDGER));
    wires.partition(List.of("gateway-1"), List.of("store-2", "store-3"));
    wires.partition(
        List.of(deposed, "store-1"),
        story.fleet.nodes().stream()
            .map(Node::name)
            .filter(it -> !List.of(deposed, "store-1", "gateway-1").contains(it))
            .toList());
    story.fleet.quorum().depose(60_000);
    Database other = story.fleet.node("gateway-2").lanes().getFirst();
    long tid = story.world.call(other.loop(), () -> other.commit(write));
    story.world.after(2_000, wires::heal);

    assertThat(readRoot().tid()).as("the snapshot read").isEqualTo(tid);
  }

  @Test
  void anIdIsCreatedOnce() {
    refusesToCreate(story.child(ROOT));
  }

  @Test
  void aNewLeaderLeavesOlderIdsToTheStores() {
    long id = story.child(ROOT);
    elect();

    refusesToCreate(id);
  }

  @Test
  void olderIdsCostOneWastedProposal() {
    elect();
    story.fleet.dismissOracle();
    List<Boolean> presumed = new ArrayList<>();
    wires.watch(
        it -> {
          if (it.request() instanceof CommitCalls.Propose proposal && it.reply() == null) {
            presumed.add(proposal.presumesCreates());
          }
        });

    for (String name : List.of("first", "second")) {
      direct.ask(gateway -> gateway.commit(creating(name, story.newId())));
    }
    direct.ask(gateway -> gateway.commit(creating("third", gateway.allocate(1))));

    assertThat(presumed).containsExactly(true, false, false, true);
  }

  private void elect() {
    story.fleet.quorum().depose(0);
    story.world.runFor(3_000);
    readRoot();
  }

  private void refusesToCreate(long id) {
    story.fleet.dismissOracle();
    assertThatThrownBy(() -> direct.ask(it -> it.commit(creating("again", id))), "a second create")
        .hasMessageContaining("does not have the version");
  }

  private static Api.Transaction creating(String requestId, long id) {
    return new Api.Transaction(
        requestId, List.of(new Api.Put(id, 0, new long[0], new byte[1])), List.of());
  }

  private long roundTrips(Function<Database, Object> call) {
    wires.delay(it -> it.reply() == null && isOnThePath(it.request()) ? TRIP_MS : 0);
    long start = story.world.millis();
    direct.ask(call);
    return (story.world.millis() - start) / TRIP_MS;
  }

  private static boolean isOnThePath(Request<?> request) {
    return List.of(CommitCalls.class, StoreCalls.class, LeadershipCheck.class)
        .contains(request.getClass().getNestHost());
  }

  private Api.Snapshot readRoot() {
    return direct.ask(gateway -> gateway.read(THE_ROOT, 0));
  }

  private List<String> names(Role role) {
    return story.fleet.nodes(role).stream().map(Node::name).toList();
  }
}
