package winnow.ledger.leader.commit;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import winnow.ledger.CommitCalls;
import winnow.ledger.CommitCalls.Ground;
import winnow.ledger.CommitCalls.Propose;
import winnow.ledger.CommitCalls.Verdict;
import winnow.ledger.PartCalls;
import winnow.ledger.PrepareCalls;
import winnow.ledger.leader.Sequencer;
import winnow.ledger.leader.reclaim.OpenSweeps;
import winnow.ledger.state.LedgerState;
import winnow.ledger.state.StagedParts;
import winnow.model.log.Commit;
import winnow.model.log.GraphChange;
import winnow.model.log.LedgerRecord.Validated;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.RequestIds;

/**
 * The leader's side of validating a transaction part by part. The transaction first takes all its
 * locks. Each part that a gateway has found valid is then logged without its bodies, and the
 * prepare only names those records. A new leader has no such locks, so all are validated again.
 */
public record PartValidation(
    Sequencer sequencer,
    LedgerState state,
    Admission admission,
    LockHolders holders,
    OpenSweeps sweeps,
    Backpressure backpressure,
    GraphRoom room,
    LongSupplier clockMs) {

  /** In a fiber. It answers {@code NotCommitted} unless something stands in the way. */
  public Verdict lock(PartCalls.Lock call) {
    RequestKey key = call.request();
    if (holders.find(key).isPresent()) {
      return admission.recall(key);
    }
    Locks.Claim claim = holders.claim(key, call.ids());
    Verdict verdict;
    try {
      verdict =
          admission.prepare(
              PrepareCalls.Prepare.locksOnly(
                  call.requestId(), call.lease(), key, new long[0], 0, call.ids().bytes()));
      holders.beginParts(key, claim);
    } finally {
      claim.release();
    }
    return verdict instanceof CommitCalls.NotCommitted
        ? admission.repeatRefusal(key, RequestIds.dateOf(call.requestId()) == 0).orElse(verdict)
        : verdict;
  }

  public PartCalls.Progress progress(PartCalls.GetProgress call) {
    RequestKey key = call.request();
    Optional<ValidatedParts> parts = holders.validatedParts(key);
    if (parts.isEmpty()) {
      return new PartCalls.Progress(List.of(), List.of());
    }
    holders.extend(key, clockMs.getAsLong() + call.leaseMs());
    return new PartCalls.Progress(
        List.of(holders.setsOf(key)),
        Arrays.stream(call.parts())
            .mapToObj(name -> parts.get().find(name, call.own()))
            .flatMap(Optional::stream)
            .toList());
  }

  /** In a fiber. */
  public Verdict validated(PartCalls.Validate call) {
    return backpressure.withinMemory(call.proposal(), () -> log(call));
  }

  private Verdict log(PartCalls.Validate call) {
    Propose proposal = call.proposal();
    RequestKey key = proposal.commit().request();
    List<Write> writes = proposal.commit().writes();
    long[] expected = proposal.expected();
    var record =
        new Validated(
            key.withContent(call.part()),
            GraphChange.of(writes),
            writes.stream().map(Write::undo).toList(),
            Arrays.copyOfRange(expected, writes.size(), expected.length));
    if (holders.validatedParts(key).isPresent()) {
      room.makeFor(key, call.part(), record.graph().bytes());
    }
    long[] named = Longs.concat(expected, record.graph().targets());
    while (sweeps.awaitSealChange(named)) {
      // It looks at all of them again.
    }
    Optional<ValidatedParts> parts = holders.validatedParts(key);
    Optional<StagedParts.Open> open = state.staged().find(key);
    Optional<StagedParts.Part> staged = open.flatMap(it -> it.part(call.part()));
    if (parts.isEmpty()
        || staged.isEmpty()
        || !holders.setsOf(key).cover(expected, writes.size())) {
      Verdict outcome = admission.recall(key, proposal.after());
      return outcome instanceof CommitCalls.NotCommitted
          ? new CommitCalls.Overloaded("the transaction lost its locks while it was validated")
          : outcome;
    }
    if (!admission.stillValid(proposal)) {
      return admission.recall(key, proposal.after());
    }
    long bytes = record.graph().bytes() + room.takenBy(key, call.part());
    Optional<String> excess = backpressure.excessOfGraph(bytes);
    if (excess.isPresent()) {
      return admission.refusing(
          key, /* undated= */ true, Ground.TOO_LARGE, new CommitCalls.TooLarge(excess.get()));
    }
    Optional<String> objection =
        room.objectionTo(key, bytes).or(() -> backpressure.objectionToUnsaved(record.bytes()));
    if (objection.isPresent()) {
      return new CommitCalls.Overloaded(objection.get());
    }
    holders.extend(key, clockMs.getAsLong() + call.leaseMs());
    Sequencer.Appended appended = sequencer.append(record);
    var part =
        new Commit.Part(
            staged.get().tid(),
            appended.tid(),
            writes.size(),
            record.graph().targets().length,
            DiskRoom.bytesOnDisk(proposal.commit()),
            proposal.commit().dropsAReference());
    var valid = new PartCalls.Valid(call.part(), part, call.growth());
    parts.get().add(valid, record, call.left(), appended.durable());
    appended.await();
    return new CommitCalls.Leased(call.leaseMs());
  }
}
