package winnow.testkit.flood;

import static io.grpc.Status.Code.ABORTED;
import static io.grpc.Status.Code.FAILED_PRECONDITION;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.OK;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.client.Operator;
import winnow.client.WinnowClient;
import winnow.model.message.Api;
import winnow.v1.AbortRequest;
import winnow.v1.AddHoldRequest;
import winnow.v1.AddTokenRequest;
import winnow.v1.ApproveSweepRequest;
import winnow.v1.AuditRequest;
import winnow.v1.ChangesRequest;
import winnow.v1.CheckRescueRequest;
import winnow.v1.CommitRequest;
import winnow.v1.DeclareRequest;
import winnow.v1.DrainRequest;
import winnow.v1.Edit;
import winnow.v1.ExplainRequest;
import winnow.v1.FetchRequest;
import winnow.v1.FinalizeUpgradeRequest;
import winnow.v1.FinishRequest;
import winnow.v1.ForgetBackupsRequest;
import winnow.v1.ForgetNodeRequest;
import winnow.v1.IdsRequest;
import winnow.v1.KeepRequest;
import winnow.v1.LedgerMemberRequest;
import winnow.v1.ListCommitsRequest;
import winnow.v1.ListHoldsRequest;
import winnow.v1.ListTokensRequest;
import winnow.v1.ListVersionsRequest;
import winnow.v1.LogRequest;
import winnow.v1.NamedToken;
import winnow.v1.OperatorGrpc;
import winnow.v1.PauseRequest;
import winnow.v1.PipedCall;
import winnow.v1.PrepareRequest;
import winnow.v1.PreviewRequest;
import winnow.v1.ReadRequest;
import winnow.v1.RebuildRequest;
import winnow.v1.ReferrersRequest;
import winnow.v1.ReleaseHoldRequest;
import winnow.v1.RelinkCommitRequest;
import winnow.v1.RelinkRequest;
import winnow.v1.ResumeRequest;
import winnow.v1.RevokeTokenRequest;
import winnow.v1.SetGraceRequest;
import winnow.v1.SetMaintenanceRequest;
import winnow.v1.SetRepairAfterRequest;
import winnow.v1.SetSweepLimitRequest;
import winnow.v1.StageRequest;
import winnow.v1.StatusReply;
import winnow.v1.StatusRequest;
import winnow.v1.TicketRequest;
import winnow.v1.UndoRequest;
import winnow.v1.WinnowGrpc;
import winnow.v1.Write;

/** The dearest uses of each public call. Those that change what others ask about come last. */
final class Floods {
  private static final String LONGEST_NAME = "%0200d";
  private static final int MOST_KEPT = 100_000;
  private static final int PIPED_CALLS = 16;

  private final WinnowClient client;
  private final LargeContents contents;
  private final StatusReply status;
  private final Supplier<Long> firstEditAfter;

  Floods(WinnowClient client, LargeContents contents) {
    this.client = client;
    this.contents = contents;
    status = client.status();
    firstEditAfter = Suppliers.memoize(() -> client.status().getTid());
  }

  List<Flood<?>> all() {
    return Stream.of(reads(), questions(), commits(), rescues(), orders())
        .flatMap(List::stream)
        .toList();
  }

  private List<Flood<?>> reads() {
    List<Long> mostIds = contents.many.subList(0, Api.MAX_READ_IDS);
    ReadRequest many = ReadRequest.newBuilder().addAllIds(mostIds).build();
    ChangesRequest changes =
        ChangesRequest.newBuilder().setAfter(contents.beforeJob).setLimit(Api.MAX_CHANGES).build();
    List<PipedCall> piped =
        IntStream.range(0, PIPED_CALLS)
            .mapToObj(
                number ->
                    PipedCall.newBuilder()
                        .setNumber(number)
                        .setRead(ReadRequest.newBuilder().addAllIds(mostIds.subList(0, 1_000)))
                        .build())
            .toList();
    return List.of(
        Flood.of(WinnowGrpc.getReadMethod(), many),
        Flood.of(
            WinnowGrpc.getReadMethod(),
            ReadRequest.newBuilder().addAllIds(contents.largest).build()),
        Flood.of(
            WinnowGrpc.getReadMethod(), ReadRequest.newBuilder().addAllIds(contents.wide).build()),
        Flood.of(WinnowGrpc.getVersionsMethod(), many),
        Flood.of(
            WinnowGrpc.getFetchMethod(),
            FetchRequest.newBuilder()
                .addIds(contents.wide.getFirst())
                .setAt(status.getTid())
                .setHistory(status.getHistory())
                .setReferents(Api.MAX_READ_IDS)
                .setReferentBytes(Api.MAX_REFERENT_BYTES)
                .build()),
        new Flood<>(WinnowGrpc.getPipeMethod(), _ -> piped, Set.of(OK)),
        Flood.of(WinnowGrpc.getChangesMethod(), changes),
        Flood.of(WinnowGrpc.getFollowChangesMethod(), changes),
        Flood.of(
            WinnowGrpc.getListCommitsMethod(),
            ListCommitsRequest.newBuilder()
                .setLimit(Api.MAX_LISTED)
                .setBefore(contents.job + 1)
                .build()),
        Flood.of(
            WinnowGrpc.getListVersionsMethod(),
            ListVersionsRequest.newBuilder()
                .setId(contents.noted)
                .setLimit(Api.MAX_LISTED)
                .build()),
        Flood.of(
            WinnowGrpc.getReferrersMethod(),
            ReferrersRequest.newBuilder().setId(contents.hub).setLimit(Api.MAX_REFERRERS).build()));
  }

  private List<Flood<?>> questions() {
    return List.of(
        Flood.of(
            WinnowGrpc.getExplainMethod(), ExplainRequest.newBuilder().setId(contents.hub).build()),
        Flood.of(
            WinnowGrpc.getExplainMethod(),
            ExplainRequest.newBuilder().setId(contents.orphans.getLast()).build()),
        Flood.of(
            OperatorGrpc.getPreviewMethod(), PreviewRequest.newBuilder().setSort("bytes").build()),
        Flood.of(
            OperatorGrpc.getLogMethod(), LogRequest.newBuilder().setLimit(Api.MAX_LISTED).build()),
        Flood.of(
            OperatorGrpc.getPlanApprovalMethod(),
            ApproveSweepRequest.newBuilder().setSweep(contents.detach).build()),
        Flood.of(OperatorGrpc.getPlanUndoMethod(), undo(contents.detach)),
        Flood.of(OperatorGrpc.getPlanUndoMethod(), undo(contents.job)).endingIn(RESOURCE_EXHAUSTED),
        Flood.of(OperatorGrpc.getTicketMethod(), TicketRequest.getDefaultInstance()));
  }

  /** The first of a flood of the same writes is stored, and the others conflict with it. */
  private List<Flood<?>> commits() {
    CommitRequest commit = CommitRequest.newBuilder().addAllWrites(newObjects()).build();
    PrepareRequest prepare = PrepareRequest.newBuilder().addAllWrites(newObjects()).build();
    StageRequest stage =
        StageRequest.newBuilder()
            .addAllWrites(newObjects().subList(0, LargeContents.PART_WRITES))
            .build();
    return List.of(
        Flood.of(WinnowGrpc.getIdsMethod(), IdsRequest.newBuilder().setCount(Api.MAX_IDS).build()),
        Flood.varying(
                WinnowGrpc.getCommitMethod(),
                it -> commit.toBuilder().setRequestId(requestId(it)).build())
            .endingIn(OK, ABORTED),
        Flood.varying(WinnowGrpc.getCommitMethod(), this::editOfAWideList),
        Flood.varying(
                WinnowGrpc.getPrepareMethod(),
                it -> prepare.toBuilder().setRequestId(requestId(it)).build())
            .endingIn(OK, ABORTED),
        Flood.varying(
            WinnowGrpc.getStageMethod(),
            it -> stage.toBuilder().setRequestId(requestId(it)).build()),
        Flood.varying(
                WinnowGrpc.getFinishMethod(),
                it -> FinishRequest.newBuilder().setRequestId(requestId(it)).build())
            .endingIn(FAILED_PRECONDITION),
        Flood.varying(
            WinnowGrpc.getAbortMethod(),
            it -> AbortRequest.newBuilder().setRequestId(requestId(it)).build()),
        Flood.of(
            WinnowGrpc.getKeepMethod(),
            KeepRequest.newBuilder().addAllIds(contents.many.subList(0, MOST_KEPT)).build()));
  }

  private List<Flood<?>> rescues() {
    RelinkRequest.Builder relink =
        RelinkRequest.newBuilder()
            .setId(contents.orphans.getFirst())
            .setUnder(contents.wide.getFirst());
    contents.orphans.subList(1, Api.MAX_RELINKED).forEach(id -> relink.addMoreBuilder().setId(id));
    return List.of(
        Flood.of(OperatorGrpc.getRelinkMethod(), relink.build()),
        Flood.of(
                OperatorGrpc.getRelinkCommitMethod(),
                RelinkCommitRequest.newBuilder()
                    .setCommit(contents.detach)
                    .setUnder(contents.noted)
                    .build())
            .endingIn(OK, INVALID_ARGUMENT),
        Flood.of(OperatorGrpc.getUndoMethod(), undo(contents.detach)).endingIn(OK, ABORTED),
        checkOf(CheckRescueRequest.newBuilder().setRelink(relink)),
        checkOf(
            CheckRescueRequest.newBuilder()
                .setRelinkCommit(RelinkCommitRequest.newBuilder().setCommit(contents.detach))),
        checkOf(CheckRescueRequest.newBuilder().setUndo(undo(contents.detach))));
  }

  /** The last commit before its flood stands for the rescue. */
  private Flood<?> checkOf(CheckRescueRequest.Builder rescue) {
    Supplier<CheckRescueRequest> request =
        Suppliers.memoize(
            () -> rescue.setTid(client.read(contents.bystander).getVersion()).build());
    return Flood.varying(OperatorGrpc.getCheckRescueMethod(), _ -> request.get());
  }

  /** An order that would take the only store or ledger member away is refused. */
  private List<Flood<?>> orders() {
    String ledger = status.getLedgers(0);
    StatusReply.Node store =
        status.getNodesList().stream()
            .filter(it -> it.getRole().equals("store"))
            .findAny()
            .orElseThrow();
    return List.of(
        Flood.of(
            OperatorGrpc.getAuditMethod(),
            AuditRequest.newBuilder().setRequestId(requestId(0)).setWaitMs(1).build()),
        Flood.varying(
                OperatorGrpc.getAddHoldMethod(),
                it ->
                    AddHoldRequest.newBuilder()
                        .setName(LONGEST_NAME.formatted(it))
                        .setLifetimeMs(Duration.ofDays(1).toMillis())
                        .build())
            .endingIn(OK, INVALID_ARGUMENT),
        Flood.varying(
                OperatorGrpc.getPauseMethod(),
                it -> PauseRequest.newBuilder().setReason(LONGEST_NAME.formatted(it)).build())
            .endingIn(OK, INVALID_ARGUMENT),
        Flood.varying(OperatorGrpc.getAddTokenMethod(), Floods::newToken),
        Flood.of(WinnowGrpc.getStatusMethod(), StatusRequest.getDefaultInstance()),
        Flood.of(OperatorGrpc.getListHoldsMethod(), ListHoldsRequest.getDefaultInstance()),
        Flood.of(OperatorGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance()),
        Flood.of(
                OperatorGrpc.getRevokeTokenMethod(),
                RevokeTokenRequest.newBuilder().setName("unknown").build())
            .endingIn(INVALID_ARGUMENT),
        Flood.of(
            OperatorGrpc.getReleaseHoldMethod(),
            ReleaseHoldRequest.newBuilder().setName("unknown").build()),
        Flood.of(
            OperatorGrpc.getResumeMethod(),
            ResumeRequest.newBuilder().setPause(contents.job).build()),
        Flood.of(
            OperatorGrpc.getSetGraceMethod(),
            SetGraceRequest.newBuilder().setGraceMs(Duration.ofDays(30).toMillis()).build()),
        Flood.of(
            OperatorGrpc.getSetSweepLimitMethod(),
            SetSweepLimitRequest.newBuilder().setObjects(1_000).build()),
        Flood.of(
                OperatorGrpc.getApproveSweepMethod(),
                ApproveSweepRequest.newBuilder().setSweep(contents.detach).build())
            .endingIn(OK, INVALID_ARGUMENT),
        Flood.of(
            OperatorGrpc.getSetRepairAfterMethod(),
            SetRepairAfterRequest.newBuilder().setAfterMs(Duration.ofHours(1).toMillis()).build()),
        Flood.of(
            OperatorGrpc.getSetMaintenanceMethod(),
            SetMaintenanceRequest.newBuilder().setRack(store.getRack()).setForMs(60_000).build()),
        Flood.of(
                OperatorGrpc.getDrainMethod(),
                DrainRequest.newBuilder().setNode(store.getName()).build())
            .endingIn(INVALID_ARGUMENT),
        Flood.of(
                OperatorGrpc.getForgetNodeMethod(),
                ForgetNodeRequest.newBuilder().setNode(store.getName()).build())
            .endingIn(INVALID_ARGUMENT),
        Flood.of(
            OperatorGrpc.getAddLedgerMemberMethod(),
            LedgerMemberRequest.newBuilder().setAddress(ledger).build()),
        Flood.of(
                OperatorGrpc.getRemoveLedgerMemberMethod(),
                LedgerMemberRequest.newBuilder().setAddress(ledger).build())
            .endingIn(INVALID_ARGUMENT),
        Flood.of(OperatorGrpc.getForgetBackupsMethod(), ForgetBackupsRequest.getDefaultInstance()),
        Flood.of(
            OperatorGrpc.getFinalizeUpgradeMethod(),
            FinalizeUpgradeRequest.newBuilder()
                .setClusterVersion(status.getClusterVersion())
                .build()),
        Flood.of(
            WinnowGrpc.getDeclareMethod(),
            DeclareRequest.newBuilder().setBodiesHoldIds(true).build()),
        Flood.of(OperatorGrpc.getRebuildMethod(), RebuildRequest.getDefaultInstance()));
  }

  private List<Write> newObjects() {
    return contents.newIds(LargeContents.COMMIT_WRITES).stream()
        .map(id -> LargeContents.write(id, 0, contents.hub))
        .toList();
  }

  private CommitRequest editOfAWideList(int number) {
    return CommitRequest.newBuilder()
        .setRequestId(requestId(number))
        .setAfter(firstEditAfter.get())
        .addEdits(
            Edit.newBuilder()
                .setId(contents.wide.get(number % contents.wide.size()))
                .addDrop(contents.many.get(number % LargeContents.LISTED)))
        .build();
  }

  /** It has no date, which would make it too old on a slow machine. */
  private static String requestId(int number) {
    return "flood-" + number;
  }

  private static UndoRequest undo(long tid) {
    return UndoRequest.newBuilder().setTid(tid).build();
  }

  private static AddTokenRequest newToken(int number) {
    return AddTokenRequest.newBuilder()
        .setToken(
            NamedToken.newBuilder()
                .setName("token-" + number)
                .setRole("reader")
                .setSha256(Operator.sha256Of(Operator.newToken())))
        .build();
  }
}
