package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import winnow.gateway.Database;
import winnow.gateway.ObjectCache;
import winnow.ledger.CommitCalls;
import winnow.ledger.News;
import winnow.model.HistoryId;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Request;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.model.message.StoreCalls.Stored;
import winnow.simulator.story.Story;
import winnow.world.Wires;

/** The first gateway reads, and the second writes behind its back. */
class GatewayCacheStoriesTest {
  private final List<Request<?>> storeCalls = new ArrayList<>();
  private Story story = new Story();
  private long id;

  @Test
  void anObjectThatAnotherGatewayRewroteIsReadFromMemory() {
    begin();
    long tid = rewrite(new byte[] {7});

    Stored found = read();

    assertThat(found.version()).as("the version read").isEqualTo(tid);
    assertThat(found.body()).containsExactly(7);
    assertThat(storeCalls).isEmpty();
  }

  @Test
  void withoutNewsAnObjectIsReadFromMemoryOnlyWhileItIsUnchanged() {
    News.Tuning usual = News.Tuning.STANDARD;
    story.world.tune(
        new News.Tuning(
            0,
            usual.keptBytes(),
            usual.answerBytes(),
            usual.largestObject(),
            usual.contentBytesAMs()));
    story.restart(story.fleet.nodes(Role.LEDGER));
    begin();
    read();
    assertThat(storeCalls).isEmpty();

    long tid = rewrite(new byte[] {7});

    assertThat(read().version()).as("the version read").isEqualTo(tid);
  }

  @Test
  void whatTheNewsLeaveOutIsReadFromAStore() {
    begin();
    rewrite(new byte[100_000]);
    assertThat(read().body()).hasSize(100_000);

    rewrite(new byte[1]);
    var edit = new Api.Edit(id, new long[] {ROOT}, new long[0]);
    long tid = read().version();
    on(
        "gateway-2",
        it ->
            it.commit(
                new Api.Transaction("e", List.of(), List.of(edit), List.of(), new byte[0], tid)));
    assertThat(read().refs()).containsExactly(ROOT);
  }

  @Test
  void aReclaimedObjectIsNotReadFromMemoryEvenOnceTheLeaderHasForgottenIt() {
    begin();
    story.unlink(ROOT, id);
    for (int i = 0; i < 30; i++) {
      story.world.runFor(1_000);
      on("gateway-1", it -> it.read(new long[] {ROOT}, 0));
    }

    assertThat(read().state()).as("the state read").isEqualTo(State.RECLAIMED);
  }

  @Test
  void roundsThatOverlapAreToldOfACommitOnce() {
    begin();
    List<Long> told = new ArrayList<>();
    long tid = rewrite(new byte[] {7});
    Wires wires = story.world.wires();
    wires.delay(it -> it.reply() instanceof CommitCalls.Unproven ? 20 : 0);
    wires.watch(
        it -> {
          if (it.reply() instanceof CommitCalls.Unproven answer) {
            answer.news().commits().forEach(commit -> told.add(commit.tid()));
          }
        });

    Database lane = story.fleet.node("gateway-1").lanes().getFirst();
    for (int i = 0; i < 5; i++) {
      lane.loop().spawn(() -> lane.read(new long[] {id}, 0));
      story.world.runFor(2);
    }
    story.world.runFor(100);

    assertThat(told).containsOnlyOnce(tid);
  }

  @Test
  void newsThatWereLostAreSentAgain() {
    begin();
    long tid = rewrite(new byte[] {7});
    Wires wires = story.world.wires();
    wires.drop(it -> it.reply() instanceof CommitCalls.Unproven);
    Database lane = story.fleet.node("gateway-1").lanes().getFirst();
    var _ = lane.loop().fork(() -> lane.versions(new long[0], 0, HistoryId.NONE));
    story.world.runFor(20);
    wires.heal();

    assertThat(read().version()).as("the version read").isEqualTo(tid);
    read();
    storeCalls.clear();
    long next = rewrite(new byte[] {8});
    assertThat(read().version()).as("the version read").isEqualTo(next);
    assertThat(storeCalls).isEmpty();
  }

  @Test
  void aChangeInAGapIsNotMissed() {
    begin();
    long tid = rewrite(new byte[] {7});
    story.world.runFor(30_000);

    assertThat(read().version()).as("the version read").isEqualTo(tid);
  }

  @Test
  void aChangeUnderAnEarlierLeaderIsNotMissed() {
    begin();
    long tid = rewrite(new byte[] {7});
    story.fleet.quorum().depose(0);
    story.world.runFor(3_000);

    assertThat(read().version()).as("the version read").isEqualTo(tid);
  }

  @Test
  void anIdleGatewayForgets() {
    begin();
    story.world.runFor(2 * ObjectCache.Tuning.STANDARD.generationMs());
    long before = story.counted("objects_from_memory");

    read();

    assertThat(story.counted("objects_from_memory")).isEqualTo(before);
  }

  @Test
  void aConflictIsFoundWithNoStoreAndARepeatIsNone() {
    begin();
    story.fleet.dismissOracle();
    Api.Put put = new Api.Put(id, read().version(), new long[0], new byte[1]);
    Api.Put create =
        new Api.Put(on("gateway-2", it -> it.allocate(1)), 0, new long[0], new byte[1]);
    var stored = new Api.Transaction("stored", List.of(put), List.of());
    long tid = on("gateway-2", it -> it.commit(stored));
    read();

    var late =
        new Api.Transaction("late", List.of(put, create), List.of()).sentAfter(put.version());
    assertThatThrownBy(() -> on("gateway-1", it -> it.commit(late)))
        .hasMessageContaining("object " + id + " does not have the version");
    assertThat(storeCalls).isEmpty();
    long repeated = on("gateway-1", it -> it.commit(stored));
    assertThat(repeated).isEqualTo(tid);
  }

  private void begin() {
    id = story.child(ROOT);
    for (int i = 0; i < 3; i++) {
      read();
    }
    story
        .world
        .wires()
        .watch(
            it -> {
              Request<?> request = it.request();
              boolean isLookUp =
                  request instanceof StoreCalls.Read
                      || request instanceof StoreCalls.ReadNewest
                      || request instanceof StoreCalls.Inspect;
              if (isLookUp && it.from().equals("gateway-1") && it.reply() == null) {
                storeCalls.add(request);
              }
            });
  }

  private long rewrite(byte[] body) {
    story.fleet.dismissOracle();
    return on(
        "gateway-2",
        it -> {
          long version = it.read(new long[] {id}, 0).objects().getFirst().version();
          var put = new Api.Put(id, version, new long[0], body);
          return it.commit(new Api.Transaction("over-" + version, List.of(put), List.of()));
        });
  }

  private Stored read() {
    return on("gateway-1", it -> it.read(new long[] {id}, 0)).objects().getFirst();
  }

  private <T> T on(String gateway, Function<Database, T> call) {
    Database lane = story.fleet.node(gateway).lanes().getFirst();
    return story.world.call(lane.loop(), () -> call.apply(lane));
  }
}
