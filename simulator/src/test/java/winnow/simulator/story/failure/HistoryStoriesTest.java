package winnow.simulator.story.failure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.collector.index.CollectorTuning;
import winnow.gateway.Database;
import winnow.gateway.Database.Named;
import winnow.gateway.Refusal;
import winnow.ledger.feed.ChangePage;
import winnow.model.HistoryId;
import winnow.model.Role;
import winnow.model.log.CollectorRecord;
import winnow.model.message.Api;
import winnow.model.message.ExplainCalls.Selection;
import winnow.model.message.Heartbeat;
import winnow.model.message.LedgerCalls;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.runtime.Disk;
import winnow.runtime.Promise;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Exported;
import winnow.simulator.story.Rewind;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Exporter;
import winnow.transfer.SalvageReader;
import winnow.transfer.TransferClient;
import winnow.transfer.TransferFailure;
import winnow.world.MemoryDisk;

/** The ledger starts another history, and nobody takes it for the one that they knew. */
class HistoryStoriesTest {
  private static final long LONG_GRACE_MS = 600_000;

  private Story story;
  private Rewind rewind;
  private long[] folder;
  private int requests;

  static LongStream seeds() {
    return LongStream.range(0, 16);
  }

  @Test
  void storesStopAheadOfARestoredLedgerThatGivesTheirTidsAgain() {
    begin(1, 0);
    rewind.putTidsADayAhead();
    rewind.copyLedger();
    rewriteOften();
    rewind.loseLedger();
    rewind.startEveryNode();
    Promise<Long> commit = rewind.begin(this::increment);
    story.world.runFor(10_000);

    assertThat(commit.isDone()).as("a commit was answered").isFalse();
    assertThat(blockers()).anyMatch(line -> line.endsWith("them: store-1, store-2, store-3"));
  }

  @Test
  void aPreviewSinceATidOfTheLostHistoryDoesNotClaimToBeComplete() {
    begin(1, 0);
    rewind.putTidsADayAhead();
    rewind.copyLedger("store-3");
    long lost = rewriteOften();
    rewind.loseLedger();
    rewind.startEveryNode();
    long own = rewind.ask(this::increment);
    story.world.runFor(60_000);

    assertThat(rewind.ask(gateway -> gateway.preview(Selection.firstPage(lost, 100))).complete())
        .isFalse();
    assertThat(
            rewind
                .ask(gateway -> gateway.preview(Selection.firstPage(own + 86_400_000_000L, 100)))
                .complete())
        .isFalse();
    long later = rewind.ask(this::increment);
    assertThat(rewind.ask(gateway -> gateway.preview(Selection.firstPage(later, 100))).complete())
        .isTrue();
    assertThat(rewind.ask(gateway -> gateway.preview(Selection.firstPage(0, 100))).complete())
        .isTrue();
  }

  /** The seed picks the way back, whether TIDs repeat, and whether there is a relay. */
  @ParameterizedTest
  @MethodSource("seeds")
  void noCommitOfTheNewHistoryIsLostAndNoTidOfTheOldIsHonoured(long seed) {
    begin(seed, (int) (seed & 1));
    if ((seed & 2) != 0) {
      rewind.putTidsADayAhead();
    }
    rewind.copyLedger("store-3");
    long lost = rewriteOften();
    rewind.loseLedger();
    story.world.runFor(3_000);
    if ((seed & 12) == 12) {
      rewind.forceRecovery();
    } else {
      rewind.startEveryNode();
    }
    for (int i = 0; i < 300; i++) {
      rewind.ask(this::increment);
    }

    assertThat(rewind.ask(this::counter).body()).hasSize(100 + 300);
    assertTooOld(() -> rewind.ask(gateway -> gateway.read(folder, lost)));
    assertTooOld(() -> rewind.ask(gateway -> gateway.changes(lost, 10, 0)));
    long now = rewind.ask(gateway -> gateway.read(folder, 0)).tid();
    assertThat(rewind.ask(gateway -> gateway.changes(now, 10, 0)).commits()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatWasValidatedInTheLostHistoryStoresNoDanglingReference(boolean tidsRepeat) {
    begin(1, 0);
    if (tidsRepeat) {
      rewind.putTidsADayAhead();
    }
    rewind.copyLedger("store-3");
    long lost = story.newId();
    story.commit(draft -> draft.create(lost));
    Api.Transaction link = story.transaction(16, draft -> draft.link(folder[0], lost));
    story.world.runFor(200);
    rewind.loseLedger();
    Promise<Long> commit = rewind.begin(gateway -> gateway.commit(link));
    story.world.runFor(200);
    rewind.startEveryNode();

    assertRefused(Refusal.Code.DANGLING_REFERENCE, () -> rewind.finish(commit));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theStatusSaysWhetherOnlyTheStoresThatAreAheadHoldAPartition(boolean oneIsNotAhead) {
    begin(1, 0);
    rewind.copyLedger(oneIsNotAhead ? new String[] {"store-3"} : new String[0]);
    rewriteOften();
    story.world.runFor(6_000);
    rewind.loseLedger();
    rewind.startEveryNode();
    story.world.runFor(10_000);

    assertThat(blockers()).anyMatch(line -> line.contains("which the ledger lacks"));
    assertThat(blockers().stream().filter(line -> line.startsWith("keep those stores' folders")))
        .hasSize(oneIsNotAhead ? 0 : 1)
        .allMatch(line -> line.endsWith("#0, #1, #2, #3"));
  }

  @Test
  void idsThatTheLostHistoryGaveOutAreNotGivenAgain() {
    begin(1, 0);
    rewind.copyLedger("store-3");
    long lost = story.ask(() -> story.client.allocate(100));
    story.commit(draft -> draft.create(lost).link(ROOT, lost));
    story.world.runFor(200);
    rewind.loseLedger();
    rewind.startEveryNode();
    story.world.runFor(10_000);

    long next = rewind.ask(gateway -> gateway.allocate(100));

    assertThat(next).as("the first id after the restore").isGreaterThanOrEqualTo(lost + 100);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void startsFromOneCopyOfTheLedgerGiveDifferentIds(boolean forced, boolean tidsRepeat) {
    begin(1, 0);
    if (tidsRepeat) {
      rewind.putTidsADayAhead();
    }
    rewind.copyLedger("store-3");
    List<Long> firsts = new ArrayList<>();
    for (int start = 0; start < 3; start++) {
      for (int i = 0; i < 50; i++) {
        firsts.add(rewind.ask(gateway -> gateway.allocate(1_000_000)));
      }
      rewind.loseLedger();
      if (forced) {
        rewind.forceRecovery();
      } else {
        rewind.startEveryNode();
      }
    }

    firsts.sort(null);
    for (int i = 1; i < firsts.size(); i++) {
      assertThat(firsts.get(i) - firsts.get(i - 1)).isGreaterThanOrEqualTo(1_000_000);
    }
  }

  @Test
  void idsGoOnRisingWhenTheNewestFoldersArePutBackAfterAnOldCopy() {
    begin(1, 0);
    rewind.copyLedger();
    story.world.runFor(60_000);
    Rewind newest = new Rewind(story);
    newest.copyLedger();
    List<Node> members = story.fleet.nodes(Role.LEDGER);
    Runnable log = story.fleet.quorum().backUp();
    rewind.loseLedger();
    members.forEach(Node::start);
    long given = rewind.ask(gateway -> gateway.allocate(1));

    log.run();
    newest.loseLedger();
    members.forEach(Node::start);
    long next = rewind.ask(gateway -> gateway.allocate(1));

    assertThat(next).isGreaterThan(given);
  }

  @Test
  void aStartWithTheClockYearsBehindDoesNotUseUpTheIds() {
    begin(1, 0);
    long tenYearsMs = 3_650 * 86_400_000L;
    long id = 0;
    for (long jumpMs : new long[] {-tenYearsMs, tenYearsMs}) {
      for (Node member : story.fleet.nodes(Role.LEDGER)) {
        member.machine().crash();
        member.machine().jumpClock(jumpMs);
      }
      rewind.startEveryNode();
      id = rewind.ask(gateway -> gateway.allocate(1));
    }

    assertThat(id).isLessThan(1L << 50);
  }

  @Test
  void anElectionSkipsNoIdsAndARestartOfTheLedgerPausesNothing() {
    begin(1, 0);
    long before = rewind.ask(gateway -> gateway.allocate(1));
    story.fleet.node(story.fleet.quorum().leader().orElseThrow()).machine().crash();
    long after = rewind.ask(gateway -> gateway.allocate(1));
    assertThat(after).isEqualTo(before + 1);

    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    story.world.runFor(8_000);
    rewind.startEveryNode();
    story.world.runFor(10_000);

    assertThat(rewind.ask(Database::status).pauses()).isEmpty();
  }

  @Test
  void aRestoredLedgerPausesReclaimingOnce() {
    restoreAfter(this::rewriteOften);
    assertThat(rewind.ask(Database::status).pauses())
        .singleElement()
        .matches(pause -> pause.reason().contains("older copy"));

    rewind.ask(gateway -> gateway.order(Optional.of(gateway.newTicket()), new Order.Resume(0)));
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    rewind.startEveryNode();
    story.world.runFor(10_000);

    assertThat(rewind.ask(Database::status).pauses()).isEmpty();
  }

  @Test
  void aRestoredLedgerTakesNoOrderThatNamesALostTid() {
    long lost = restoreAfter(this::rewriteOften);
    var ticket = Optional.of(new Order.Ticket(lost, 1));
    var hold = new Order.Hold("from a lost TID", 60_000, lost, false);

    assertRefused(
        Refusal.Code.CONFLICT,
        () -> rewind.ask(gateway -> gateway.order(ticket, new Order.SetGrace(1_000))));
    assertRefused(
        Refusal.Code.INVALID, () -> rewind.ask(gateway -> gateway.order(Optional.empty(), hold)));
  }

  private long restoreAfter(LongSupplier lostWork) {
    begin(1, 0);
    rewind.copyLedger("store-3");
    long result = lostWork.getAsLong();
    rewind.loseLedger();
    rewind.startEveryNode();
    story.world.runFor(10_000);
    return result;
  }

  /** The references of an object that died only in the lost history must stay in the index. */
  @Test
  void aReleaseFromTheLostHistoryIsNotTaken() {
    story = new Story();
    rewind = new Rewind(story);
    folder = story.folder(4, 100);
    story.commit(draft -> Arrays.stream(folder).skip(1).forEach(id -> draft.link(ROOT, id)));
    rewind.copyLedger("store-3");
    List<LedgerCalls.Submit> releases = new ArrayList<>();
    story
        .world
        .wires()
        .watch(
            message -> {
              if (message.request() instanceof LedgerCalls.Submit submit
                  && submit.record() instanceof CollectorRecord.Release) {
                releases.add(submit);
              }
            });
    story.unlink(ROOT, folder[0]);
    story.world.runUntil(() -> !releases.isEmpty());
    rewind.loseLedger();
    rewind.startEveryNode();
    rewind.ask(Database::status);

    assertThatThrownBy(() -> story.forge(releases.getFirst())).hasMessageContaining("lost");
  }

  @Test
  void aGatewayThatRestartsDoesNotJoinALedgerThatWasFoundedAgain() {
    begin(1, 1);
    story.fleet.nodes().forEach(node -> node.machine().crash());
    emptyTheLedger();
    Promise<Long> ids = rewind.begin(gateway -> gateway.allocate(100));
    story.world.runFor(20_000);

    assertThat(story.fleet.quorum().leader()).isPresent();
    assertThat(ids.isDone()).as("ids were given").isFalse();
  }

  @Test
  void theFeedDoesNotGoOnInADatabaseThatWasWipedAndFoundedAgain() {
    begin(1, 0);
    long old = rewriteOften();
    story.fleet.nodes().forEach(Node::wipe);
    emptyTheLedger();
    folder[1] = ROOT;
    rewind.ask(this::increment);

    assertFeedRefuses(old);
  }

  @Test
  void norDoesItAfterATidThatAnotherClusterGaveWhileThisOneRan() {
    long foreign = tidOfAParallelCluster();
    long own = rewind.ask(Database::status).tid();
    assertFeedRefuses(foreign);

    long later = story.commit(draft -> draft.write(folder[1]));
    assertFeedRefuses(foreign);

    // The page is saved, and the gateway has it.
    story.world.runFor(20_000);
    assertThat(rewind.ask(gateway -> gateway.changes(own, 10, 0)).through()).isEqualTo(later);
    assertFeedRefuses(foreign);
  }

  @Test
  void aTidThatNamesAnotherDatabaseIsRefusedEverywhere() {
    begin(1, 0);
    story.world.runFor(20_000);
    Named<Long> foreign = namedCommit();
    begin(2, 0);
    story.world.runFor(40_000);
    Named<Long> own = namedCommit();

    assertRefusedEverywhere(foreign);
    // The number may be one that this cluster gave too.
    assertRefusedEverywhere(new Named<>(own.answer(), foreign.history()));
    // A cluster that was started from copies of these folders has the same founding.
    var ofACopy = new HistoryId(own.history().founded(), foreign.history().term());
    assertRefusedEverywhere(new Named<>(own.answer(), ofACopy));
    assertTakenEverywhere(own);
  }

  /** The seed picks whether TIDs repeat, and the way back. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void namedTidsAreToldApartAfterALossOfWhichNoNodeKnows(int seed) {
    begin(seed, 0);
    if ((seed & 1) != 0) {
      rewind.putTidsADayAhead();
    }
    Named<Long> kept = namedCommit();
    rewind.copyLedger("store-3");
    Named<Long> lost = namedCommit();
    story.fleet.nodes().forEach(node -> node.machine().crash());
    rewind.loseLedger();
    Stream.of("store-1", "store-2").map(story.fleet::node).forEach(Node::wipe);
    story.fleet.nodes(Role.COLLECTOR).forEach(Node::wipe);
    if ((seed & 2) != 0) {
      rewind.forceRecovery();
    } else {
      rewind.startEveryNode();
    }
    story.world.runFor(30_000);

    assertRefusedEverywhere(lost);
    assertTakenEverywhere(kept);
  }

  @Test
  void aKeptTidIsTakenByItsNameWhereABareOneIsInDoubt() {
    begin(1, 0);
    rewind.putTidsADayAhead();
    Named<Long> kept = namedCommit();
    rewind.copyLedger("store-3");
    rewriteOften();
    rewind.loseLedger();
    rewind.startEveryNode();
    story.world.runFor(10_000);

    assertTooOld(() -> rewind.ask(gateway -> gateway.read(folder, kept.answer())));
    assertTakenEverywhere(kept);
  }

  @Test
  void aLostTidIsRefusedAfterItsTermIsForgottenThoughNoNodeWasSeenInIt() {
    begin(1, 0);
    rewind.copyLedger();
    List<Runnable> everyDisk = story.fleet.nodes().stream().map(Node::backUp).toList();
    Named<Long> lost = namedCommit();
    everyDisk.forEach(Runnable::run);
    rewind.loseLedger();
    story.world.runFor(10_000);
    rewind.startEveryNode();
    for (int term = 0; term < 70; term++) {
      rewind.ask(gateway -> gateway.allocate(1));
      story.fleet.quorum().depose(0);
    }

    assertRefusedEverywhere(lost);
  }

  @Test
  void aTimeInsideAnOutageThatLostNothingCanBeReadAndHeld() {
    begin(1, 0);
    long before = namedCommit().answer();
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    story.world.runFor(20_000);
    rewind.startEveryNode();
    namedCommit();
    long inside = before + 10_000_000;

    Named<Api.Snapshot> read =
        rewind.ask(it -> it.named(() -> it.read(folder, inside), Api.Snapshot::tid));

    assertThat(read.answer().objects().get(1).version()).isEqualTo(before);
    rewind.ask(it -> it.order(Optional.empty(), new Order.Hold("bare", 60_000, inside, false)));
    assertTakenEverywhere(new Named<>(inside, read.history()));
  }

  @Test
  void aCommitThatWasLostBeforeItsReplyLeftDoesNotGetTheNewHistorysName() {
    begin(1, 0);
    rewind.copyLedger("store-3");
    Api.Transaction write = story.transaction(16, draft -> draft.write(folder[1]));
    story.fleet.dismissOracle();
    Promise<Named<Long>> reply =
        rewind.begin(
            gateway ->
                gateway.named(
                    () -> {
                      long tid = gateway.commit(write);
                      gateway.loop().sleep(20_000);
                      return tid;
                    },
                    Long::longValue));
    story.world.runFor(500);
    rewind.loseLedger();
    rewind.startEveryNode();

    assertThat(rewind.finish(reply).answer()).isEqualTo(rewind.ask(this::counter).version());
  }

  private Named<Long> namedCommit() {
    long tid = story.commit(draft -> draft.write(folder[1]));
    return rewind.ask(gateway -> gateway.named(() -> tid, Long::longValue));
  }

  /** A read, the feed with and without a wait, and a hold. */
  private List<ThrowingCallable> usesOf(Named<Long> named) {
    long tid = named.answer();
    HistoryId history = named.history();
    var hold = new Order.Hold("from " + tid, 60_000, tid, false, history);
    return List.of(
        () -> rewind.ask(gateway -> gateway.versions(folder, tid, history)),
        () -> rewind.ask(gateway -> gateway.changes(tid, history, 10, 0)),
        () -> rewind.ask(gateway -> gateway.changes(tid, history, 10, 1_000)),
        () -> rewind.ask(gateway -> gateway.order(Optional.empty(), hold)));
  }

  private void assertRefusedEverywhere(Named<Long> tid) {
    List<ThrowingCallable> uses = usesOf(tid);
    uses.subList(0, 3).forEach(HistoryStoriesTest::assertTooOld);
    assertRefused(Refusal.Code.INVALID, uses.getLast());
  }

  private void assertTakenEverywhere(Named<Long> tid) {
    usesOf(tid).forEach(use -> assertThatNoException().isThrownBy(use));
  }

  /** Leaves the story with a cluster that has run since before that TID, and been idle. */
  private long tidOfAParallelCluster() {
    begin(1, 0);
    story.world.runFor(20_000);
    long foreign = story.commit(draft -> draft.write(folder[1]));
    begin(2, 0);
    story.world.runFor(40_000);
    return foreign;
  }

  private void assertFeedRefuses(long tid) {
    assertTooOld(() -> rewind.ask(gateway -> gateway.changes(tid, 10, 0)));
    assertTooOld(() -> rewind.ask(gateway -> gateway.changes(tid, 10, 1_000)));
  }

  @Test
  void aRecoveryThatLosesOnlyASweepBringsObjectsBackAndTheFeedSaysNothing() {
    story = new Story();
    rewind = new Rewind(story);
    folder = story.folder(4, 100);
    story.order(new Order.Pause("until the copy is made"));
    long last = story.unlink(ROOT, folder[0]);
    rewind.copyLedger("store-3");
    story.order(new Order.Resume());
    story.world.runFor(20_000);
    assertThat(rewind.ask(this::counter).state()).isEqualTo(StoreCalls.State.RECLAIMED);

    rewind.loseLedger();
    rewind.forceRecovery();

    assertThat(rewind.ask(this::counter).state()).isEqualTo(StoreCalls.State.PRESENT);
    assertThat(rewind.ask(gateway -> gateway.changes(last, 10, 0)).commits())
        .allMatch(commit -> commit.written().length == 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRequestThatAnEmptyMemberHoldsIsNotAnsweredFromItsNewDatabase(int relays) {
    for (long seed = 0; seed < 4; seed++) {
      begin(seed, relays);
      emptyTheLedger();
      story.world.runFor(10_000);

      assertThat(story.counted(Heartbeat.COPIES_AHEAD)).isZero();
      assertThat(story.fleet.nodes()).allMatch(node -> node.machine().isUp());
    }
  }

  @Test
  void aFeedCallThatIsUnderWayFailsWhenARecoveryLosesItsTid() {
    begin(1, 0);
    rewind.copyLedger("store-3");
    long lost = rewriteOften();
    Promise<ChangePage> poll = rewind.begin(gateway -> gateway.changes(lost, 10, 60_000));
    story.world.runFor(200);
    rewind.loseLedger();
    rewind.forceRecovery();
    rewind.ask(this::increment);

    assertTooOld(() -> rewind.finish(poll));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anExportFailsIfWhatItHasReadIsLost(boolean forced) {
    begin(1, 0);
    rewind.copyLedger("store-3");
    rewriteOften();
    Promise<Exported> export = beginSlowExport();
    rewind.loseLedger();
    if (forced) {
      rewind.forceRecovery();
    } else {
      rewind.startEveryNode();
    }

    assertThatThrownBy(() -> rewind.finish(export))
        .isInstanceOf(TransferFailure.class)
        .hasMessageContaining("recovered to an earlier state");
  }

  @Test
  void anExportOutlastsAnOutageOfTheLedgerThatLosesNothing() {
    begin(1, 0);
    Promise<Exported> export = beginSlowExport();
    story.fleet.nodes(Role.LEDGER).forEach(member -> member.machine().crash());
    story.world.runFor(8_000);
    rewind.startEveryNode();

    rewind.finish(export).check(story.oracle);
  }

  @Test
  void salvageTakesOneHistoryOrSaysWhichFoldersHoldWhich() {
    begin(1, 0);
    story.world.runFor(6_000);
    rewind.copyLedger("store-3");
    rewriteOften();
    story.world.runFor(6_000);
    rewind.loseLedger();
    rewind.startEveryNode();
    story.world.runFor(15_000);
    List<Node> stores = story.fleet.nodes(Role.STORE);
    stores.forEach(Node::retire);
    List<String> passedOver = new ArrayList<>();

    assertThatThrownBy(() -> salvage(stores, passedOver))
        .hasMessageContainingAll("different histories", "folders [3] lead", "folders [1, 2] lead");

    closed(stores.getLast()).delete("partitions/2");
    List<Integer> sizes = new ArrayList<>();
    salvage(stores, passedOver)
        .readObjects(
            items ->
                items.stream()
                    .filter(item -> item.id() != ROOT)
                    .forEach(item -> sizes.add(item.body().length)));
    assertThat(sizes).hasSize(folder.length).containsOnly(7);
    assertThat(passedOver).singleElement().asString().contains("folders [3] lead");
  }

  private void begin(long seed, int relays) {
    story =
        new Story(
            seed,
            new Layout(
                3, relays, 3, 3, 2, Story.PARTITIONS, LONG_GRACE_MS, CollectorTuning.STANDARD));
    rewind = new Rewind(story);
    folder = story.folder(10, 100);
  }

  /** Gives every object of the folder a body of 7 bytes. Returns the last commit's TID. */
  private long rewriteOften() {
    long tid = 0;
    for (int i = 0; i < 100; i++) {
      tid = story.commit(7, draft -> Arrays.stream(folder).forEach(draft::write));
    }
    story.world.runFor(200);
    return tid;
  }

  private StoreCalls.Stored counter(Database gateway) {
    return gateway.read(new long[] {folder[1]}, 0).objects().getFirst();
  }

  /** Makes a body one byte longer. */
  private long increment(Database gateway) {
    StoreCalls.Stored old = counter(gateway);
    var put = new Api.Put(old.id(), old.version(), old.refs(), new byte[old.body().length + 1]);
    return gateway.commit(new Api.Transaction("more-" + ++requests, List.of(put), List.of()));
  }

  private void emptyTheLedger() {
    story.fleet.dismissOracle();
    story.fleet.nodes(Role.LEDGER).forEach(Node::wipe);
    story.fleet.quorum().loseWhatNoMemberHolds();
    rewind.startEveryNode();
  }

  /** Returns once it has read its first batch. */
  private Promise<Exported> beginSlowExport() {
    TransferClient transferClient = Exporter.visitor(story.fleet);
    Promise<Exported> export =
        story.world.call(
            transferClient.loop(),
            () ->
                transferClient
                    .loop()
                    .fork(
                        () ->
                            Exporter.take(
                                transferClient, _ -> transferClient.loop().sleep(5_000))));
    story.world.runFor(1_000);
    return export;
  }

  private List<String> blockers() {
    return rewind.ask(Database::status).blockers();
  }

  private static SalvageReader salvage(List<Node> stores, List<String> passedOver) {
    List<Disk> disks = stores.stream().<Disk>map(HistoryStoriesTest::closed).toList();
    return new SalvageReader(disks, copy -> passedOver.add(copy.getMessage()));
  }

  /** Closes whatever an earlier attempt left open. */
  private static MemoryDisk closed(Node store) {
    MemoryDisk disk = store.machine().disk();
    disk.rollBack(disk.backUp());
    return disk;
  }

  private static void assertTooOld(ThrowingCallable call) {
    assertRefused(Refusal.Code.SNAPSHOT_TOO_OLD, call);
  }

  private static void assertRefused(Refusal.Code code, ThrowingCallable call) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(call)
        .extracting(Refusal::code)
        .isEqualTo(code);
  }
}
