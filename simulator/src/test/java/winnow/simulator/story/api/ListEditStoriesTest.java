package winnow.simulator.story.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static winnow.simulator.story.Story.ROOT;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.Refusal.Code;
import winnow.ledger.CommitCalls;
import winnow.model.Role;
import winnow.model.log.Commit;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Node;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;

/** Commits that add and drop references without naming a version. */
class ListEditStoriesTest {
  private static final long[] NONE = {};
  private static final Api.Lease LEASE = new Api.Lease(60_000, false);

  private final Story story = new Story();
  private final long folder = story.child(ROOT);

  @Test
  void editsOfOneFolderThroughEveryGatewayAllCommit() {
    long[] documents = story.folder(59, 16);
    List<Long> tids = new ArrayList<>();
    for (long id : documents) {
      story.client.loop().spawn(() -> tids.add(story.client.commit(adding(id))));
    }
    story.world.runUntil(() -> tids.size() == documents.length);

    assertThat(refs()).containsExactlyInAnyOrder(documents);
    story.settle();
  }

  @Test
  void editsOfAWideFolderAreValidatedOnceAndLogOnlyTheirIds() {
    long[] wide = story.folder(400, 1);
    long[] documents = story.folder(39, 1);
    story.world.runFor(500);
    List<Long> logged = new ArrayList<>();
    story.oracle.watch(
        entry -> {
          if (entry.record() instanceof Commit commit) {
            logged.add(commit.bytes());
          }
        });
    int[] proposals = {0};
    story
        .world
        .wires()
        .watch(it -> proposals[0] += it.reply() instanceof CommitCalls.Verdict ? 1 : 0);
    List<Long> tids = new ArrayList<>();
    for (int i = 0; i < documents.length; i++) {
      var edit = new Api.Edit(wide[0], new long[] {documents[i]}, new long[] {wide[1 + 7 * i]});
      story
          .client
          .loop()
          .spawn(() -> tids.add(story.client.commit(editing("swap-" + edit.add()[0], edit))));
    }
    story.world.runUntil(() -> tids.size() == documents.length);

    assertThat(proposals[0]).isEqualTo(documents.length);
    assertThat(logged).hasSameSizeAs(tids).allMatch(bytes -> bytes < 100);
    tids.forEach(at -> story.ask(() -> story.client.read(new long[] {wide[0]}, at)));
    story.settle();
  }

  @Test
  void anAddOfWhatWasThereIsValidatedAgainIfThatIsDroppedFirst() {
    long document = story.child(folder);
    overtake(adding(document), editing("drop", new Api.Edit(folder, NONE, new long[] {document})));

    assertThat(refs()).containsExactly(document);
  }

  @Test
  void anEditKeepsTheBodyOfAWriteThatCameBetweenTwoOtherEdits() {
    long document = story.child(ROOT);
    overtake(
        adding(document),
        () -> {
          story.tryOnce(adding(ROOT));
          story.commit(draft -> draft.write(folder));
          story.tryOnce(adding(folder));
        });

    assertThat(refs()).containsExactly(ROOT, folder, document);
  }

  @Test
  void twoAddsCannotBothTakeTheLastPlace() {
    story.order(new Order.SetGrace(600_000));
    long version = story.oracle.lastCommit();
    long document = story.child(ROOT);
    story.fleet.dismissOracle();
    Rewind direct = new Rewind(story);
    long[] nearlyFull = new long[Api.MAX_REFS - 1];
    Arrays.fill(nearlyFull, folder);
    var fill = new Api.Put(folder, version, nearlyFull, new byte[0]);
    direct.ask(it -> it.commit(new Api.Transaction("fill", List.of(fill), List.of())));
    story.world.runFor(1_000);
    story.world.wires().delay(it -> it.request() instanceof CommitCalls.Propose ? 100 : 0);
    List<String> outcomes = new ArrayList<>();
    for (long id : new long[] {ROOT, document}) {
      direct.begin(
          gateway ->
              outcomes.add(
                  catchThrowable(() -> gateway.commit(adding(id))) instanceof Refusal no
                      ? no.code().name()
                      : "taken"));
    }
    story.world.runUntil(() -> outcomes.size() == 2);

    assertThat(outcomes).as("the last place").containsExactly("taken", "TOO_LARGE");
  }

  @Test
  void aDropOrphansAndARepeatChangesNothing() {
    long document = story.child(folder);
    story.link(folder, document);
    Api.Transaction add = adding(document);
    long added = story.tryOnce(add);
    assertThat(refs()).containsExactly(document, document);

    story.tryOnce(editing("drop", new Api.Edit(folder, NONE, new long[] {document})));
    assertThat(story.tryOnce(add)).isEqualTo(added);
    story.settle();

    assertThat(refs()).isEmpty();
    assertThat(story.tryOnce(add)).isEqualTo(added);
    isRefused(editing("late", add.edits().getFirst()), Code.DANGLING_REFERENCE);
    isRefused(editing("gone", new Api.Edit(document, NONE, NONE)), Code.RECLAIMED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGatewayThatWakesAfterTheRequestIdIsForgottenDoesNotEditAgain(boolean hadBegun) {
    story.order(new Order.SetGrace(600_000));
    long document = story.child(folder);
    Api.Transaction drop = editing("drop", new Api.Edit(folder, NONE, new long[] {document}));
    Node frozen = story.fleet.node("gateway-2");
    Database lane = frozen.lanes().getFirst();
    if (!hadBegun) {
      frozen.machine().pause();
    }
    boolean[] begun = {false};
    Promise<Code> firstAttempt =
        lane.loop()
            .fork(
                () -> {
                  begun[0] = true;
                  return catchThrowableOfType(Refusal.class, () -> lane.commit(drop)).code();
                });
    story.world.runUntil(() -> begun[0] == hadBegun);
    frozen.machine().pause();
    story.ask(() -> story.client.commit(drop));
    story.link(folder, document);
    story.world.runFor(11 * 60_000);

    frozen.machine().resume();
    story.world.runUntil(firstAttempt::isDone);

    assertThat(firstAttempt.await()).isEqualTo(Code.UNAVAILABLE);
    assertThat(refs()).containsExactly(document);
    story.world.runFor(10_000);
    story.fleet.dismissOracle();
    assertThat(story.world.call(lane.loop(), () -> lane.commit(adding(ROOT)))).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCopyThatArrivesAfterItsRequestIdIsForgottenDoesNotEditAgain(boolean ledgerRestarts) {
    story.order(new Order.SetGrace(600_000));
    long document = story.child(folder);
    Api.Transaction drop =
        editing("drop", new Api.Edit(folder, NONE, new long[] {document}))
            .sentAfter(story.oracle.lastCommit());
    long dropped = story.tryOnce(drop);
    story.link(folder, document);
    story.world.runFor(590_000);
    assertThat(story.tryOnce(drop)).isEqualTo(dropped);
    story.world.runFor(120_000);
    if (ledgerRestarts) {
      story.restart(story.fleet.nodes(Role.LEDGER));
      story.world.runFor(20_000);
    }
    story.fleet.dismissOracle();

    assertThatThrownBy(() -> new Rewind(story).ask(it -> it.prepare(drop, LEASE)))
        .hasMessageContaining("it is not known whether");
    isRefusedUnjudged(drop, Code.FORGOTTEN);
  }

  @Test
  void theNewestTidOfAnIdleDatabaseServesSeveralEditsAndOneOfTheFutureNone() {
    long newest = story.oracle.lastCommit();
    isRefused(adding(story.newId()), Code.DANGLING_REFERENCE);
    story.ask(() -> story.client.abort("aborted"));
    story.world.runFor(12 * 60_000);

    story.tryOnce(adding(ROOT).sentAfter(newest));
    story.tryOnce(adding(folder).sentAfter(newest));

    assertThat(refs()).containsExactly(ROOT, folder);
    Api.Transaction empty = editing("future", new Api.Edit(folder, NONE, NONE));
    isRefusedUnjudged(empty.sentAfter(Long.MAX_VALUE), Code.FORGOTTEN);
    isRefusedUnjudged(empty.sentAfter(newest), Code.FORGOTTEN);
  }

  @Test
  void anEditOfAnObjectNotYetCreatedStaysRefused() {
    long id = story.newId();
    Api.Transaction early = editing("early", new Api.Edit(id, new long[] {ROOT}, NONE));
    isRefused(early, Code.INVALID);
    story.commit(draft -> draft.create(id).link(ROOT, id));

    isRefused(early, Code.INVALID);
  }

  @Test
  void aPreparedEditKeepsOutAnother() {
    Api.Transaction first = adding(ROOT);
    Api.Transaction second = adding(folder);
    story.ask(() -> story.client.prepare(first, LEASE));
    story.world.after(
        1_000, () -> story.client.loop().spawn(() -> story.client.finish(first.requestId())));

    story.ask(() -> story.client.prepare(second, LEASE));
    story.ask(() -> story.client.finish(second.requestId()));

    assertThat(refs()).containsExactly(ROOT, folder);
  }

  @Test
  void aWriteThatMissedAnEditConflicts() {
    Api.Transaction write = story.transaction(16, draft -> draft.write(folder));
    story.tryOnce(editing("empty", new Api.Edit(folder, NONE, NONE)));

    isRefused(write, Code.CONFLICT);
  }

  @Test
  void otherEditsUnderAUsedRequestIdAndTwoEditsOfAnObjectAreInvalid() {
    Api.Edit add = new Api.Edit(folder, new long[] {ROOT}, NONE);
    Api.Edit drop = new Api.Edit(folder, NONE, new long[] {ROOT});
    story.tryOnce(editing("used", add));

    isRefusedUnjudged(editing("used", drop), Code.INVALID);
    isRefusedUnjudged(editing("two", add, drop), Code.INVALID);
  }

  @Test
  void anAddToAFullListStaysRefusedOnceTheListHasShrunk() {
    story.order(new Order.SetGrace(600_000));
    long version = story.oracle.lastCommit();
    story.fleet.dismissOracle();
    Rewind direct = new Rewind(story);
    long[] full = new long[Api.MAX_REFS];
    Arrays.fill(full, folder);
    var fill = new Api.Put(folder, version, full, new byte[0]);
    direct.ask(it -> it.commit(new Api.Transaction("fill", List.of(fill), List.of())));

    isRefusedUnjudged(adding(ROOT), Code.TOO_LARGE);
    direct.ask(it -> it.commit(editing("clear", new Api.Edit(folder, NONE, new long[] {folder}))));
    isRefusedUnjudged(adding(ROOT), Code.TOO_LARGE);
  }

  private void overtake(Api.Transaction slow, Api.Transaction fast) {
    overtake(slow, () -> story.tryOnce(fast));
  }

  /** The others commit after the slow one has been validated, and before the leader sees it. */
  private void overtake(Api.Transaction slow, Runnable others) {
    story.world.runFor(200);
    boolean[] proposed = {false};
    story
        .world
        .wires()
        .delay(
            it -> {
              boolean first = !proposed[0] && it.request() instanceof CommitCalls.Propose;
              proposed[0] |= first;
              return first ? 500 : 0;
            });
    Promise<Long> tid = story.client.loop().fork(() -> story.client.commit(slow));
    story.world.runUntil(() -> proposed[0]);
    others.run();
    assertThat(tid.isDone()).isFalse();
    story.world.runUntil(tid::isDone);
  }

  private void isRefused(Api.Transaction transaction, Code code) {
    assertThatThrownBy(() -> story.tryOnce(transaction))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }

  private void isRefusedUnjudged(Api.Transaction transaction, Code code) {
    assertThatThrownBy(() -> new Rewind(story).ask(it -> it.commit(transaction)))
        .isInstanceOfSatisfying(Refusal.class, it -> assertThat(it.code()).isEqualTo(code));
  }

  private long[] refs() {
    return story.ask(() -> story.client.read(new long[] {folder}, 0)).objects().getFirst().refs();
  }

  private Api.Transaction adding(long id) {
    return editing("add-" + id, new Api.Edit(folder, new long[] {id}, NONE));
  }

  /** The oracle knows it by its metadata. */
  private static Api.Transaction editing(String name, Api.Edit... edits) {
    return new Api.Transaction(
        name, List.of(), List.of(edits), List.of(), name.getBytes(StandardCharsets.UTF_8));
  }
}
