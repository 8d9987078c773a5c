package winnow.server.api.calls;

import static winnow.gateway.RequestChecks.inRange;

import com.google.common.primitives.Longs;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.gateway.Database;
import winnow.gateway.Refusal;
import winnow.gateway.Rescues;
import winnow.gateway.Rescues.Signature;
import winnow.gateway.rescue.RescueCheck;
import winnow.model.IdSet;
import winnow.model.SweepLimit;
import winnow.model.message.ActivityCalls;
import winnow.model.message.Api;
import winnow.model.message.ExplainCalls;
import winnow.model.message.Order;
import winnow.model.message.StoreCalls;
import winnow.platform.net.Address;
import winnow.runtime.Heap;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.transfer.CopyMark;
import winnow.v1.ApprovalPlan;
import winnow.v1.ApproveSweepRequest;
import winnow.v1.CheckRescueRequest;
import winnow.v1.CommitReply;
import winnow.v1.Done;
import winnow.v1.LedgerMemberRequest;
import winnow.v1.ListHoldsReply;
import winnow.v1.OperatorGrpc;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.RebuildRequest;
import winnow.v1.RelinkCommitRequest;
import winnow.v1.RelinkRequest;
import winnow.v1.RescueVerdict;
import winnow.v1.SetSweepLimitRequest;
import winnow.v1.TicketReply;
import winnow.v1.UndoPlan;
import winnow.v1.UndoReply;
import winnow.v1.UndoRequest;

/** Translates the calls of the service {@code Operator} for the database. */
public final class OperatorCalls {
  private static final int MAX_ORDER_BYTES = 4_096;
  private static final int MAX_CANDIDATES = 500_000;

  /** A relink or an undo holds its objects so many times over. */
  private static final long RESCUE_COPIES = Api.MAX_READ_BYTES / Api.MAX_COMMIT_BYTES;

  // What an undo holds beside bodies and lists, in its questions, its answers and its plan.
  private static final long BYTES_AN_UNDONE_WRITE = 1_000;
  private static final long BYTES_A_DROPPED_REF = 64;

  /** The same for a relink. That of a commit looks at as many of its orphans as a read may. */
  private static final long BYTES_A_RELINKED_ID = 400;

  private final Lanes lanes;

  private final ReadMemory rescueMemory =
      new ReadMemory(Heap.ofThisJvm().bytes(), System::nanoTime);

  public OperatorCalls(Lanes lanes) {
    this.lanes = lanes;
  }

  public List<Call> calls() {
    return List.of(
        Call.of(OperatorGrpc.getAuditMethod(), new Audits(lanes)::answer).withoutTimeout(),
        Call.of(OperatorGrpc.getPreviewMethod(), this::preview).withoutTimeout(),
        Call.signed(OperatorGrpc.getRelinkMethod(), this::relink),
        Call.signed(OperatorGrpc.getRelinkCommitMethod(), this::relinkCommit),
        Call.signed(OperatorGrpc.getUndoMethod(), this::undo),
        Call.of(OperatorGrpc.getPlanUndoMethod(), this::planUndo),
        Call.of(OperatorGrpc.getCheckRescueMethod(), this::checkRescue),
        Call.of(OperatorGrpc.getPlanApprovalMethod(), this::planApproval).withoutTimeout(),
        Call.of(OperatorGrpc.getListHoldsMethod(), _ -> lanes.run(OperatorCalls::holds)),
        Call.of(OperatorGrpc.getTicketMethod(), _ -> lanes.run(OperatorCalls::ticket)),
        order(OperatorGrpc.getPauseMethod(), pause -> new Order.Pause(pause.getReason())),
        order(
            OperatorGrpc.getResumeMethod(),
            resume -> {
              long pause = inRange(resume.getPause(), "pause");
              return resume.getIfNext() ? new Order.ResumeIfNext(pause) : new Order.Resume(pause);
            }),
        order(
            OperatorGrpc.getFinalizeUpgradeMethod(),
            upgrade -> new Order.FinalizeUpgrade(upgrade.getClusterVersion())),
        order(OperatorGrpc.getRebuildMethod(), OperatorCalls::rebuild),
        order(OperatorGrpc.getForgetBackupsMethod(), _ -> new Order.ForgetBackups()),
        order(
            OperatorGrpc.getAddHoldMethod(),
            hold ->
                new Order.Hold(
                    hold.getName(),
                    hold.getLifetimeMs(),
                    inRange(hold.getFrom(), "from"),
                    hold.getShorten(),
                    RequestFields.historyIn(hold.getHistory()))),
        order(OperatorGrpc.getReleaseHoldMethod(), hold -> new Order.ReleaseHold(hold.getName())),
        order(OperatorGrpc.getSetGraceMethod(), grace -> new Order.SetGrace(grace.getGraceMs())),
        order(
            OperatorGrpc.getSetSweepLimitMethod(),
            limit -> new Order.SetSweepLimit(sweepLimit(limit))),
        order(
            OperatorGrpc.getApproveSweepMethod(),
            approval ->
                approval.getIfNext()
                    ? new Order.ApproveIfNext(approval.getSweep())
                    : new Order.Approve(approval.getSweep())),
        order(
            OperatorGrpc.getAddLedgerMemberMethod(),
            it -> new Order.AddLedgerMember(addressIn(it))),
        order(
            OperatorGrpc.getRemoveLedgerMemberMethod(),
            it -> new Order.RemoveLedgerMember(addressIn(it))),
        order(
            OperatorGrpc.getSetRepairAfterMethod(),
            it -> new Order.SetRepairAfter(it.getAfterMs())),
        order(
            OperatorGrpc.getSetMaintenanceMethod(),
            it -> new Order.SetMaintenance(it.getRack(), it.getForMs())),
        order(OperatorGrpc.getForgetNodeMethod(), it -> new Order.ForgetNode(it.getNode())),
        order(
            OperatorGrpc.getAddTokenMethod(),
            it -> new Order.AddToken(AuthorCalls.tokenIn(it.getToken()))),
        order(OperatorGrpc.getRevokeTokenMethod(), it -> new Order.RevokeToken(it.getName())),
        order(OperatorGrpc.getDrainMethod(), drain -> new Order.Drain(drain.getNode())));
  }

  private <Q extends Message> Call order(
      MethodDescriptor<Q, Done> method, Function<Q, Order> translation) {
    return Call.signed(
        method,
        (request, author) -> {
          if (request.getSerializedSize() > MAX_ORDER_BYTES) {
            throw Rejection.tooLarge("an order may have at most " + MAX_ORDER_BYTES + " bytes");
          }
          Order order = translation.apply(request);
          Optional<Order.Ticket> ticket = ticketOf(request);
          return lanes.run(
              database -> Done.newBuilder().setTid(database.order(ticket, order, author)).build());
        });
  }

  private static String addressIn(LedgerMemberRequest request) {
    try {
      return Address.parse(request.getAddress()).toString();
    } catch (IllegalArgumentException e) {
      throw Rejection.invalid(String.valueOf(e.getMessage()));
    }
  }

  private static TicketReply ticket(Database database) {
    Order.Ticket ticket = database.newTicket();
    return TicketReply.newBuilder()
        .setTicket("%016x%016x".formatted(ticket.position(), ticket.nonce()))
        .build();
  }

  private static Optional<Order.Ticket> ticketOf(Message order) {
    String text = (String) order.getField(order.getDescriptorForType().findFieldByName("ticket"));
    if (text.isEmpty()) {
      return Optional.empty();
    }
    if (!text.matches("[0-9a-f]{32}")) {
      throw Rejection.invalid("this is no ticket; get one from /v1/ticket");
    }
    return Optional.of(
        new Order.Ticket(
            HexFormat.fromHexDigitsToLong(text, 0, 16),
            HexFormat.fromHexDigitsToLong(text, 16, 32)));
  }

  private static ListHoldsReply holds(Database database) {
    return ListHoldsReply.newBuilder()
        .addAllHolds(StatusReplies.of(database.status()).getHoldsList())
        .build();
  }

  private CompletableFuture<ApprovalPlan> planApproval(ApproveSweepRequest request) {
    long sweep = inRange(request.getSweep(), "sweep");
    return lanes.run(database -> Previews.planApproval(database, sweep));
  }

  private CompletableFuture<PreviewReply> preview(PreviewRequest request) {
    long since = Math.min(inRange(request.getSince(), "since"), Long.MAX_VALUE - 1);
    if (Integer.toUnsignedLong(request.getCandidates()) > MAX_CANDIDATES) {
      throw Rejection.tooLarge("a preview examines at most " + MAX_CANDIDATES + " candidates");
    }
    int candidates = request.getCandidates() == 0 ? MAX_CANDIDATES : request.getCandidates();
    long lastMs = inRange(request.getLastMs(), "lastMs");
    if (Integer.toUnsignedLong(request.getCommits()) > ExplainCalls.MOST_COMMITS) {
      throw Rejection.tooLarge("a page has at most " + ExplainCalls.MOST_COMMITS + " commits");
    }
    int commits = request.getCommits() == 0 ? ExplainCalls.MOST_COMMITS : request.getCommits();
    ExplainCalls.Cursor after = Previews.cursorOf(request.getPage());
    ExplainCalls.Sort sort = Previews.sortOf(request.getSort());
    TrashSearch search = TrashSearch.of(request);
    return lanes.run(
        database -> {
          long from = lastMs == 0 ? since : Math.max(since, database.positionAgo(lastMs));
          return search.preview(
              database,
              new ExplainCalls.Selection(from, candidates, commits, after, sort, new IdSet()));
        });
  }

  private CompletableFuture<CommitReply> relink(RelinkRequest request, String author) {
    long[] ids = idsIn(request);
    long parent = inRange(request.getUnder(), "under");
    if (Longs.contains(ids, parent)) {
      throw Rejection.invalid("a reference to itself cannot keep object " + parent);
    }
    List<CopyMark> onlyCopies =
        Stream.concat(
                request.hasOnlyCopyOf() ? Stream.of(request.getOnlyCopyOf()) : Stream.empty(),
                request.getMoreList().stream()
                    .filter(RelinkRequest.More::hasOnlyCopyOf)
                    .map(RelinkRequest.More::getOnlyCopyOf))
            .map(original -> new CopyMark(inRange(original, "onlyCopyOf")))
            .toList();
    Optional<Order.Ticket> ticket = ticketOf(request);
    return rescue(
        BYTES_A_RELINKED_ID * ids.length,
        new Signature(author, "relink under " + parent),
        (database, rescues) -> {
          List<Consumer<StoreCalls.Stored>> checks = new ArrayList<>();
          onlyCopies.forEach(mark -> checks.add(read -> requireNoCopy(database, read, mark)));
          return TransactionCalls.committed(
              database, () -> rescues.relink(ticket, ids, parent, checks));
        });
  }

  private CompletableFuture<CommitReply> relinkCommit(RelinkCommitRequest request, String author) {
    long commit = inRange(request.getCommit(), "commit");
    long parent = inRange(request.getUnder(), "under");
    Optional<Order.Ticket> ticket = ticketOf(request);
    return rescue(
        BYTES_A_RELINKED_ID * Api.MAX_READ_IDS,
        new Signature(author, "relink of what commit " + commit + " detached"),
        (database, rescues) ->
            TransactionCalls.committed(
                database, () -> rescues.relinkCommit(ticket, commit, parent)));
  }

  private CompletableFuture<UndoReply> undo(UndoRequest request, String author) {
    Api.Undo undo = undoIn(request);
    Optional<Order.Ticket> ticket = ticketOf(request);
    return rescueFrom(
        undo.tid(),
        new Signature(author, "undo of commit " + undo.tid()),
        (_, rescues) -> {
          Api.Undone undone = rescues.undo(ticket, undo);
          return UndoReply.newBuilder()
              .setTid(undone.tid())
              .addAllWritten(Longs.asList(undone.written()))
              .addAllReclaimed(Longs.asList(undone.reclaimed()))
              .addAllSkipped(Longs.asList(undone.skipped()))
              .addAllInBoth(Longs.asList(undone.inBoth()))
              .setIncomplete(undone.incomplete())
              .build();
        });
  }

  private CompletableFuture<UndoPlan> planUndo(UndoRequest request) {
    Api.Undo undo = undoIn(request);
    return rescueFrom(
        undo.tid(),
        Signature.NONE,
        (_, rescues) -> {
          Api.UndoPlan plan = rescues.plan(undo);
          return UndoPlan.newBuilder()
              .addAllWritten(Longs.asList(plan.written()))
              .addAllReclaimed(Longs.asList(plan.reclaimed()))
              .addAllUnlinked(Longs.asList(plan.unlinked()))
              .addAllSkipped(Longs.asList(plan.skipped()))
              .addAllInBoth(Longs.asList(plan.inBoth()))
              .addAllLinked(Longs.asList(plan.linked()))
              .build();
        });
  }

  private CompletableFuture<RescueVerdict> checkRescue(CheckRescueRequest request) {
    long made = inRange(request.getTid(), "tid");
    Function<RescueCheck, RescueCheck.Verdict> question =
        switch (request.getRescueCase()) {
          case UNDO -> {
            Api.Undo undo = undoIn(request.getUndo());
            yield check -> check.ofUndo(undo, made);
          }
          case RELINK -> {
            long[] ids = idsIn(request.getRelink());
            yield check -> check.ofRelink(ids, made);
          }
          case RELINK_COMMIT -> {
            long commit = inRange(request.getRelinkCommit().getCommit(), "commit");
            yield check -> check.ofRelinkedCommit(commit, made);
          }
          case RESCUE_NOT_SET ->
              throw Rejection.invalid("give the request as undo, relink or relinkCommit");
        };
    if (made == 0) {
      throw Rejection.invalid("give the tid of the rescue's reply");
    }
    BiFunction<Database, Rescues, RescueVerdict> check =
        (database, rescues) -> RescueVerdicts.of(database, rescues.check(question));
    return request.hasUndo()
        ? rescueFrom(request.getUndo().getTid(), Signature.NONE, check)
        : rescue(BYTES_A_RELINKED_ID * Api.MAX_READ_IDS, Signature.NONE, check);
  }

  private static long[] idsIn(RelinkRequest request) {
    if (request.getMoreCount() >= Api.MAX_RELINKED) {
      throw Rejection.tooLarge("a relink takes at most " + Api.MAX_RELINKED + " objects");
    }
    return LongStream.concat(
            LongStream.of(request.getId()),
            request.getMoreList().stream().mapToLong(RelinkRequest.More::getId))
        .map(id -> inRange(id, "id"))
        .distinct()
        .toArray();
  }

  private static Api.Undo undoIn(UndoRequest request) {
    if (request.getLinksOnly() ? request.getMayDetach() : request.getSkipConflicts()) {
      throw Rejection.invalid(
          "only a whole undo may detach, and only an undo of links can skip conflicts");
    }
    return new Api.Undo(
        inRange(request.getTid(), "tid"),
        request.getLinksOnly(),
        request.getMayDetach() || request.getSkipConflicts());
  }

  /** An undo looks at all that its commit wrote and dropped, so it first waits for that memory. */
  private <R> CompletableFuture<R> rescueFrom(
      long commit, Signature signature, BiFunction<Database, Rescues, R> work) {
    return lanes
        .run(database -> bytesToUndo(database, commit))
        .thenCompose(bytes -> rescue(bytes, signature, work));
  }

  private static long bytesToUndo(Database database, long commit) {
    return database.activity(IdSet.of(commit)).stream()
        .map(ActivityCalls.Noted::activity)
        .mapToLong(it -> BYTES_AN_UNDONE_WRITE * it.writes() + BYTES_A_DROPPED_REF * it.dropped())
        .sum();
  }

  /** It is tried with as little memory as it may need, so a small one waits for no other. */
  private <R> CompletableFuture<R> rescue(
      long leastBytes, Signature signature, BiFunction<Database, Rescues, R> work) {
    return rescueMemory.read(
        0,
        leastBytes,
        allowance -> {
          long maxBytes =
              rescueMemory.isLargest(allowance) ? Api.MAX_COMMIT_BYTES : allowance / RESCUE_COPIES;
          return lanes.run(
              database ->
                  Rescues.within(database, maxBytes, signature, it -> work.apply(database, it)));
        });
  }

  private static void requireNoCopy(Database database, StoreCalls.Stored parent, CopyMark mark) {
    OptionalLong copy =
        mark.findAmong(
            parent.refs(),
            ids ->
                database.versions(ids, 0).objects().stream()
                    .allMatch(object -> object.state() == StoreCalls.State.ABSENT));
    if (copy.isPresent()) {
      throw new Refusal(
          Refusal.Code.INVALID,
          "%d already refers to another copy, %d".formatted(parent.id(), copy.getAsLong()),
          copy.getAsLong());
    }
  }

  /** The ledger refuses an invalid limit, and says which forms there are. */
  private static SweepLimit sweepLimit(SetSweepLimitRequest request) {
    if (request.getText().isEmpty()) {
      return SweepLimit.ofObjects(request.getObjects());
    }
    return SweepLimit.parse(request.getText())
        .filter(_ -> request.getObjects() == 0)
        .orElse(SweepLimit.ofObjects(0));
  }

  private static Order rebuild(RebuildRequest request) {
    long[] only = request.getPartitionsList().stream().mapToLong(Integer::toUnsignedLong).toArray();
    return only.length == 0 ? new Order.Rebuild() : new Order.RebuildPartitions(IdSet.of(only));
  }
}
