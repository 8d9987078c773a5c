package winnow.simulator.story.sweep;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.model.log.LedgerRecord;
import winnow.model.log.SweepRecord;
import winnow.model.message.Api;
import winnow.model.message.Heartbeat;
import winnow.model.message.Outcome;
import winnow.model.message.SweepStep;
import winnow.simulator.story.Story;

/** Sweeps whose Execute is lost, so that their seal stands until it lapses. */
class SealStoriesTest {
  private final Story story = new Story();

  @Test
  void aLateRepeatOfASealHoldsUpNoCommit() {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    SweepStep seal = sealAndLoseTheRest();
    story.world.runFor(SweepStep.SEAL_MS + 500);

    story.forge(seal);

    assertThat(millisOf(() -> story.link(ROOT, orphan)))
        .as("the wait of a re-link")
        .isLessThan(SweepStep.SEAL_MS / 4);
  }

  /**
   * Witnesses may be at different positions past the seal. One could then miss the reference, and
   * another the use that dropping it was.
   */
  @Test
  void aCommitThatUnlinksASealedObjectWaits() {
    long spared = story.child(ROOT);
    long member = story.child(spared);
    story.unlink(ROOT, spared);
    SweepStep seal = sealAndLoseTheRest();
    story.forge(new SweepStep(seal.sweep(), new SweepStep.Spare(IdSet.of(spared))));

    assertThat(millisOf(() -> story.unlink(spared, member)))
        .as("the wait of an unlink")
        .isGreaterThan(SweepStep.SEAL_MS / 2);
  }

  @Test
  void aLateExecuteDeletesNothingUnderALaterSeal() {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    long sweep = sealAndLoseTheRest().sweep();
    long evidenceAt = newestRecordOf(sweep);
    story.link(ROOT, orphan);
    story.forge(new SweepStep(sweep, new SweepStep.Seal(newestRecordOf(sweep))));

    Outcome late = story.forge(new SweepStep(sweep, new SweepStep.Execute(1, 0, evidenceAt)));

    assertThat(late)
        .as("the answer to a late Execute")
        .isInstanceOfSatisfying(
            Outcome.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(Outcome.Reason.STALE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSealedSetIsEndedWhenANodesSettingLengthensTheWindow(boolean beforeTheLeaderAppliesIt) {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    long sweep = sealAndLoseTheRest().sweep();
    long evidenceAt = newestRecordOf(sweep);
    if (beforeTheLeaderAppliesIt) {
      story.fleet.quorum().stallLeader(900);
    }
    story.world.host("gateway-1").counters().get(Heartbeat.CONFIGURED_GRACE_MS).add(3_600_000);
    story.runUntil(record -> record instanceof LedgerRecord.ConfiguredGrace);

    Outcome late = story.forge(new SweepStep(sweep, new SweepStep.Execute(1, 16, evidenceAt)));

    assertThat(late).isInstanceOf(Outcome.Refused.class);
    assertThat(story.present(orphan)).containsExactly(orphan);
  }

  /** A commit need not wait for what it only checks, since it takes effect before the Execute. */
  @Test
  void aTransactionThatChecksASealedObjectWaitsToBePrepared() {
    long orphan = story.child(ROOT);
    story.unlink(ROOT, orphan);
    sealAndLoseTheRest();
    Api.Transaction checking = story.transaction(16, draft -> draft.check(orphan).write(ROOT));

    assertThat(
            millisOf(
                () -> story.ask(() -> story.client.prepare(checking, new Api.Lease(1_000, false)))))
        .as("the wait of a prepare")
        .isGreaterThan(SweepStep.SEAL_MS / 2);
  }

  /** A finish waits for no seal, so it must never drop a reference to a sealed object. */
  @Test
  void whatAPreparedTransactionUnlinksIsSparedBeforeTheSeal() {
    long parent = story.child(ROOT);
    long child = story.child(parent);
    story.unlink(ROOT, parent);
    Api.Transaction unlinking = story.transaction(16, draft -> draft.unlink(parent, child));
    story.ask(() -> story.client.prepare(unlinking, new Api.Lease(60_000, false)));

    sealAndLoseTheRest();

    assertThat(story.oracle.condemned()).as("the sealed objects").isEmpty();
  }

  private long newestRecordOf(long sweep) {
    return ((Outcome.Accepted) story.forge(new SweepStep(sweep, new SweepStep.Renew(0)))).tid();
  }

  /** Returns the request for the seal. From then on the ledger hears no collector's steps. */
  private SweepStep sealAndLoseTheRest() {
    List<SweepStep> seals = new ArrayList<>();
    story
        .world
        .wires()
        .drop(
            message -> {
              if (!(message.request() instanceof SweepStep step)
                  || !message.from().startsWith("collector")) {
                return false;
              }
              boolean lost = !seals.isEmpty();
              if (step.step() instanceof SweepStep.Seal) {
                seals.add(step);
              }
              return lost;
            });
    story.runUntil(record -> record instanceof SweepRecord.Seal);
    return seals.getFirst();
  }

  private long millisOf(Runnable commit) {
    long start = story.world.millis();
    commit.run();
    return story.world.millis() - start;
  }
}
