package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.Notice;
import winnow.model.message.Api;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.Request;
import winnow.model.message.Status;
import winnow.model.message.StoreCalls;
import winnow.model.message.TokenCalls;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** What a commit meets on its way to the log. */
class CommitPathStoriesTest {
  private final Story story = new Story();

  @Test
  void noStoreIsAskedAboutAllOfAWideCommitsReferentsAtOnce() {
    long[] absent = LongStream.range(0, 200_000).map(i -> (1L << 30) + 250 * i).toArray();
    var wide =
        new Api.Transaction(
            "wide", List.of(new Api.Put(story.newId(), 0, absent, new byte[0])), List.of());
    List<Integer> asked = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof StoreCalls.Inspect inspect) {
                asked.add(inspect.withoutRefs().length);
              }
            });

    assertThatThrownBy(() -> story.tryOnce(wide)).hasMessageContaining("(and 199999 more)");

    assertThat(asked).isNotEmpty().allMatch(ids -> ids <= 65_536 / Story.PARTITIONS);
  }

  /** The oracle knows one content for each request id, so the story judges for itself. */
  @Test
  void aRefusalForAReusedRequestIdOutlastsTheCommitThatHadTheId() {
    Api.Transaction first = story.transaction(16, draft -> draft.write(Story.ROOT));
    story.tryOnce(first);
    var put = new Api.Put(story.newId(), 0, new long[0], new byte[0]);
    var second = new Api.Transaction(first.requestId(), List.of(put), List.of());
    story.fleet.dismissOracle();
    Rewind direct = new Rewind(story);

    for (long waitMs : new long[] {595_000, 30_000}) {
      story.world.runFor(waitMs);
      assertThatThrownBy(() -> direct.ask(gateway -> gateway.commit(second)))
          .isInstanceOfSatisfying(
              Refusal.class, it -> assertThat(it.code()).isEqualTo(Refusal.Code.INVALID));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void readsAndCommitsGoOnAsSoonAsThereIsANewLeader(int seed) {
    Story story = new Story(seed, 3, 3);
    long[] documents = story.folder(7, 16);
    long[] lastCommitMs = new long[documents.length];
    for (int i = 0; i < documents.length; i++) {
      int editor = i;
      story
          .client
          .loop()
          .repeat(
              5,
              () -> {
                story.client.insist(() -> story.client.read(new long[] {documents[editor]}, 0));
                var save = story.transaction(16, draft -> draft.write(documents[editor]));
                story.client.insist(() -> story.client.commit(save));
                lastCommitMs[editor] = story.world.millis();
              });
    }
    story.world.runFor(1_000);
    story.fleet.node(story.fleet.quorum().leader().orElseThrow()).machine().kill();

    story.runUntil(record -> record instanceof Notice.NewLeader);
    long electedMs = story.world.millis();
    for (int round = 0; round < 2; round++) {
      long since = story.world.millis();
      story.world.runUntil(() -> Arrays.stream(lastCommitMs).allMatch(at -> at > since));
    }

    assertThat(story.world.millis() - electedMs).as("virtual ms").isLessThan(80);
  }

  @Test
  void aLeaderThatNoGatewayReachesGivesUpTheLead() {
    String leader = story.fleet.quorum().leader().orElseThrow();
    List<String> gateways = story.fleet.nodes(Role.GATEWAY).stream().map(Node::name).toList();
    story.world.wires().partition(List.of(leader), gateways);

    // The simulator's elections may pick the same member again.
    story.world.runFor(130_000);

    assertThat(story.fleet.quorum().leader().orElseThrow()).isNotEqualTo(leader);
    assertThat(story.present(story.child(Story.ROOT))).hasSize(1);
  }

  @Test
  void aLeaderThatNoStoreReachesGivesUpTheLead() {
    String leader = story.fleet.quorum().leader().orElseThrow();
    List<String> stores = story.fleet.nodes(Role.STORE).stream().map(Node::name).toList();
    story.world.wires().partition(List.of(leader), stores);

    story.world.runFor(130_000);

    assertThat(story.fleet.quorum().leader().orElseThrow()).isNotEqualTo(leader);
  }

  @Test
  void aDeposedLeaderThatIsUnawareGivesNoStatus() {
    isRefusedByADeposedLeader(new Status.Get());
  }

  @Test
  void aDeposedLeaderThatIsUnawareGivesReadersNoPosition() {
    isRefusedByADeposedLeader(new LedgerCalls.GetNewest());
  }

  @Test
  void aDeposedLeaderThatIsUnawareVouchesForNoToken() {
    isRefusedByADeposedLeader(new TokenCalls.GetChanges(0));
  }

  private void isRefusedByADeposedLeader(Request<?> question) {
    String deposed = story.fleet.quorum().leader().orElseThrow();
    story.forge(deposed, question);

    story.fleet.quorum().depose(5_000);

    assertThatThrownBy(() -> story.forge(deposed, question)).isInstanceOf(Unavailable.class);
  }

  @Test
  void storesThatAreReallyDownCauseNoElection() {
    int[] elections = {0};
    story.oracle.watch(entry -> elections[0] += entry.record() instanceof Notice.NewLeader ? 1 : 0);
    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().crash());

    story.world.runFor(60_000);

    assertThat(elections[0]).isZero();
  }

  @Test
  void withEveryGatewayDownElectionsGrowRare() {
    int[] elections = {0};
    story.oracle.watch(entry -> elections[0] += entry.record() instanceof Notice.NewLeader ? 1 : 0);
    story.fleet.nodes(Role.GATEWAY).forEach(gateway -> gateway.machine().crash());

    story.world.runFor(170_000);

    assertThat(elections[0]).as("each of three waits 8, 16 and 32 s").isBetween(1, 9);
  }

  @Test
  void aCommitThatTakesHalfAMinuteToValidateIsMade() {
    assertThat(finish(beginSlow(new Api.Put(story.newId(), 0, new long[0], new byte[0]))))
        .isEqualTo("made");
  }

  @Test
  void aSlowCommitLosesToAWriteThatTheLeaderWouldHaveForgotten() {
    story.order(new Order.SetGrace(600_000));
    long id = story.newId();
    Promise<String> slow = beginSlow(new Api.Put(id, 0, new long[0], new byte[1]));
    var quick =
        new Api.Transaction(
            "quick", List.of(new Api.Put(id, 0, new long[0], new byte[2])), List.of());
    new Rewind(story).ask(gateway -> gateway.commit(quick));

    assertThat(finish(slow)).contains("does not have the version");
  }

  /** Its checks take half a minute. Returns once its own objects have been looked up. */
  private Promise<String> beginSlow(Api.Put put) {
    List<Api.Check> checks =
        LongStream.iterate(1L << 30, id -> id + 1)
            .filter(id -> Ids.partition(id, Story.PARTITIONS) == 0)
            .limit(100_000)
            .mapToObj(id -> new Api.Check(id, 0))
            .toList();
    var slow = new Api.Transaction("slow", List.of(put), checks);
    story.fleet.dismissOracle();
    story
        .world
        .wires()
        .delay(
            it ->
                it.reply() instanceof StoreCalls.Inspected all && all.heads().size() > 9
                    ? 4_000
                    : 0);
    Database gateway = story.fleet.nodes(Role.GATEWAY).getFirst().lanes().getFirst();
    Promise<String> outcome = new Promise<>();
    gateway
        .loop()
        .spawn(
            () -> {
              try {
                gateway.commit(slow);
                outcome.complete("made");
              } catch (Refusal e) {
                outcome.complete(e.getMessage());
              }
            });
    story.world.runFor(200);
    return outcome;
  }

  private String finish(Promise<String> outcome) {
    story.world.runUntil(outcome::isDone);
    return outcome.await();
  }
}
