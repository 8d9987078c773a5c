package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import winnow.ledger.CommitCalls;
import winnow.model.HistoryId;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Reads at a known TID, and the referents that they bring along. */
class FetchStoriesTest {
  private static final long[] NO_IDS = {};
  private static final int ANY_SIZE = Api.MAX_REFERENT_BYTES;
  private static final Api.Referents ALL = new Api.Referents(10_000, ANY_SIZE, ANY_SIZE, NO_IDS);

  private final Story story = new Story();

  @Test
  void aWholeTreeComesInOneCallThatAsksNoLedgerMember() {
    long[] tree = story.treeWithParentPointers(500, 4);
    long at = story.oracle.lastCommit();
    story.unlink(tree[0], tree[1]);
    letEveryLoopHearFromTheLeader();
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());

    assertThat(fetch(tree[0], at, ALL)).containsExactly(tree);
  }

  @Test
  void steadyFetchesAskTheLeaderOnceASecondAndWaitOutItsAbsence() {
    Rewind direct = new Rewind(story);
    long[] root = {ROOT};
    story.order(new Order.SetGrace(600_000));
    long at = story.commit(draft -> draft.write(ROOT));
    HistoryId history =
        direct.ask(it -> it.named(() -> it.read(root, 0), Api.Snapshot::tid)).history();
    var fetch = new Api.Fetch(root, at, history, ALL);
    story.commit(draft -> draft.write(ROOT));
    List<Object> sent = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.from().equals("gateway-1")) {
                sent.add(message.request());
              }
            });

    for (int i = 0; i < 400; i++) {
      direct.begin(it -> it.fetchWithin(fetch, ANY_SIZE));
      story.world.runFor(10);
    }
    assertThat(sent)
        .filteredOn(
            it -> it instanceof CommitCalls.GetChanges || it instanceof CommitCalls.GetUnproven)
        .hasSizeBetween(3, 5);

    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    story.world.runFor(2_000);
    var waiting = direct.begin(it -> it.fetchWithin(fetch, ANY_SIZE));
    direct.startEveryNode();
    assertThat(direct.finish(waiting).orElseThrow().objects().getFirst().version()).isEqualTo(at);
  }

  @Test
  void referentsComeNearestFirstAndWithinEachBound() {
    long[] tree = story.treeWithParentPointers(7, 2);
    long at = story.commit(5_000, draft -> draft.write(tree[1]));
    long[] withoutOneBranch = {tree[0], tree[2], tree[5], tree[6]};

    assertThat(fetch(tree[0], at, Api.Referents.NONE)).containsExactly(tree[0]);
    assertThat(fetch(tree[0], at, new Api.Referents(3, ANY_SIZE, ANY_SIZE, NO_IDS)))
        .containsExactly(Arrays.copyOf(tree, 4));
    for (Api.Referents bound :
        List.of(
            new Api.Referents(10, 4_000, ANY_SIZE, NO_IDS),
            new Api.Referents(10, ANY_SIZE, 4_000, NO_IDS),
            new Api.Referents(10, ANY_SIZE, ANY_SIZE, new long[] {tree[1]}))) {
      assertThat(fetch(tree[0], at, bound)).containsExactly(withoutOneBranch);
    }
  }

  @Test
  void copiesThatLackTheTidGiveNoAnswer() {
    long[] folder = story.folder(3, 16);
    letEveryLoopHearFromTheLeader();
    for (Node member : story.fleet.nodes(Role.LEDGER)) {
      story
          .fleet
          .nodes(Role.STORE)
          .forEach(it -> story.world.wires().cut(member.name(), it.name()));
    }
    // A gateway would have a smaller object in memory, and rightly answer.
    long at = story.commit(20_000, draft -> draft.write(folder[1]));
    letEveryLoopHearFromTheLeader();

    for (int i = 0; i < 10; i++) {
      assertThatThrownBy(
              () -> story.rest.within("an answer", () -> story.client.fetch(folder, at, ALL)))
          .isInstanceOf(Unavailable.class);
    }
    story.world.wires().heal();
    assertThat(fetch(folder[0], at, ALL)).containsExactly(folder);
  }

  @Test
  void aSnapshotThatHasLeftTheWindowIsRefused() {
    long at = story.commit(draft -> draft.write(ROOT));
    story.runUntilFloorPasses(story.commit(draft -> draft.write(ROOT)));
    letEveryLoopHearFromTheLeader();

    assertThatThrownBy(() -> fetch(ROOT, at, ALL)).hasMessageContaining("left the grace window");
  }

  /**
   * The fetch begins while the gateway knows only the old history, and stores answer in the new.
   */
  @Test
  void aFetchThatSpansARecoveryIsNotAnsweredFromTheNewHistory() {
    fetchAcrossALoss(true, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsOneThatSpansARestoreOfTheLedger(boolean tidsRepeat) {
    fetchAcrossALoss(false, tidsRepeat);
  }

  @Test
  void aFetchAtALostTidIsRefusedBeforeItsGatewayHasHeardOfTheRecovery() {
    Rewind rewind = new Rewind(story);
    Api.Fetch fetch = fetchOfALostCommit(rewind, false);
    story.world.wires().partition(names(Role.LEDGER), names(Role.GATEWAY, Role.STORE));
    rewind.startEveryNode();
    story.world.runFor(5_000);

    var answer = rewind.begin(gateway -> gateway.fetchWithin(fetch, ANY_SIZE));
    story.world.runFor(1_000);

    assertThat(answer.succeeded()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/feed-takes-a-tid-of-a-parallel-cluster.md",
      withExceptions = AssertionError.class)
  void aReadAtAnotherClustersTidIsRefusedThoughItNamesNoHistory() {
    story.order(new Order.SetGrace(600_000));
    Story other = new Story(2, 3, 3);
    other.world.runFor(5_000);
    long foreign = other.commit(draft -> draft.write(ROOT));
    story.world.runUntil(() -> story.oracle.position() > foreign + 1_000_000);

    assertThatThrownBy(() -> new Rewind(story).ask(it -> it.read(new long[] {ROOT}, foreign)))
        .hasMessageContaining("history");
  }

  private List<String> names(Role... roles) {
    return Stream.of(roles)
        .flatMap(role -> story.fleet.nodes(role).stream())
        .map(Node::name)
        .toList();
  }

  private Api.Fetch fetchOfALostCommit(Rewind rewind, boolean tidsRepeat) {
    story.order(new Order.SetGrace(600_000));
    if (tidsRepeat) {
      rewind.putTidsADayAhead();
    }
    rewind.copyLedger("store-3");
    long lost = story.commit(draft -> draft.write(ROOT));
    long[] root = {ROOT};
    HistoryId history =
        rewind.ask(it -> it.named(() -> it.read(root, 0), Api.Snapshot::tid)).history();
    rewind.loseLedger();
    return new Api.Fetch(root, lost, history, ALL);
  }

  private void fetchAcrossALoss(boolean forced, boolean tidsRepeat) {
    Rewind rewind = new Rewind(story);
    Api.Fetch fetch = fetchOfALostCommit(rewind, tidsRepeat);
    Stream.of("store-1", "store-2").forEach(name -> story.fleet.node(name).machine().crash());

    var early = rewind.begin(gateway -> gateway.fetchWithin(fetch, ANY_SIZE));
    story.world.runFor(50);
    if (forced) {
      rewind.forceRecovery();
    } else {
      rewind.startEveryNode();
    }

    assertThatThrownBy(() -> rewind.finish(early), "a fetch of the lost history")
        .hasMessageContaining("does not have");
    assertThatThrownBy(() -> rewind.ask(gateway -> gateway.fetchWithin(fetch, ANY_SIZE)))
        .hasMessageContaining("does not have");
  }

  private void letEveryLoopHearFromTheLeader() {
    story.world.runFor(1_000);
    for (Node gateway : story.fleet.nodes(Role.GATEWAY)) {
      gateway.lanes().forEach(lane -> story.world.call(lane.loop(), () -> lane.read(NO_IDS, 0)));
    }
  }

  private long[] fetch(long id, long at, Api.Referents referents) {
    return story.ask(() -> story.client.fetch(new long[] {id}, at, referents)).objects().stream()
        .mapToLong(StoreCalls.Stored::id)
        .toArray();
  }
}
