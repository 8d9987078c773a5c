package winnow.client;

import com.google.common.hash.Hashing;
import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import winnow.v1.AddHoldRequest;
import winnow.v1.AddTokenRequest;
import winnow.v1.ApprovalPlan;
import winnow.v1.ApproveSweepRequest;
import winnow.v1.AuditReply;
import winnow.v1.AuditRequest;
import winnow.v1.CheckRescueRequest;
import winnow.v1.Done;
import winnow.v1.DrainRequest;
import winnow.v1.Failure;
import winnow.v1.FinalizeUpgradeRequest;
import winnow.v1.ForgetBackupsRequest;
import winnow.v1.ForgetNodeRequest;
import winnow.v1.LedgerMemberRequest;
import winnow.v1.ListHoldsReply;
import winnow.v1.ListHoldsRequest;
import winnow.v1.ListTokensReply;
import winnow.v1.ListTokensRequest;
import winnow.v1.LogReply;
import winnow.v1.LogRequest;
import winnow.v1.NamedToken;
import winnow.v1.OperatorGrpc;
import winnow.v1.PauseRequest;
import winnow.v1.PreviewReply;
import winnow.v1.PreviewRequest;
import winnow.v1.RebuildRequest;
import winnow.v1.ReleaseHoldRequest;
import winnow.v1.RelinkCommitRequest;
import winnow.v1.RelinkRequest;
import winnow.v1.RescueVerdict;
import winnow.v1.ResumeRequest;
import winnow.v1.RevokeTokenRequest;
import winnow.v1.SetGraceRequest;
import winnow.v1.SetMaintenanceRequest;
import winnow.v1.SetRepairAfterRequest;
import winnow.v1.SetSweepLimitRequest;
import winnow.v1.TicketRequest;
import winnow.v1.UndoPlan;
import winnow.v1.UndoReply;
import winnow.v1.UndoRequest;

/**
 * The calls that need the operator's token. All block, and fail with {@link WinnowException}. An
 * order returns the TID at which it took effect.
 */
public final class Operator {
  private static final Duration SCAN_PATIENCE = Duration.ofHours(24);
  private static final Duration AT_ONCE = Duration.ofSeconds(1);
  private static final Duration POLL_PATIENCE = Duration.ofMinutes(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final Gateways gateways;

  Operator(Gateways gateways) {
    this.gateways = gateways;
  }

  /** Checks the collector against a full mark from the root. */
  public AuditReply audit() {
    return audit(UUID.randomUUID().toString(), progress -> {});
  }

  /**
   * The same, but it joins the audit with this request id if there is one. {@code onProgress} is
   * told every few seconds how far it has come.
   */
  public AuditReply audit(String requestId, Consumer<AuditReply.Progress> onProgress) {
    AuditRequest poll =
        AuditRequest.newBuilder().setRequestId(requestId).setWaitMs(WinnowClient.POLL_MS).build();
    while (true) {
      AuditReply reply =
          Gateways.await(gateways.callSlow(OperatorGrpc.getAuditMethod(), poll, POLL_PATIENCE));
      if (!reply.hasProgress()) {
        return reply;
      }
      onProgress.accept(reply.getProgress());
    }
  }

  /** A dry run: the detached subtrees that wait to be reclaimed. */
  public PreviewReply preview(PreviewRequest request) {
    return Gateways.await(
        gateways.callSlow(OperatorGrpc.getPreviewMethod(), request, SCAN_PATIENCE));
  }

  /** Stops all deletion, durably, and returns the pause's id. Commits and analysis go on. */
  public long pause(String reason) {
    return order(
        OperatorGrpc.getPauseMethod(), PauseRequest.newBuilder().setReason(reason).build());
  }

  /** Ends the only pause. It fails if there are several. */
  public long resume() {
    return resume(0);
  }

  /** Ends the pause with this id, and leaves any others. */
  public long resume(long pause) {
    return order(
        OperatorGrpc.getResumeMethod(), ResumeRequest.newBuilder().setPause(pause).build());
  }

  /** Takes the backups that have stopped out of the status. One that runs reports again. */
  public long forgetBackups() {
    return order(OperatorGrpc.getForgetBackupsMethod(), ForgetBackupsRequest.getDefaultInstance());
  }

  /** Raises the cluster's version. No node can go back to a program that lacks it. */
  public long finalizeUpgrade(int clusterVersion) {
    return order(
        OperatorGrpc.getFinalizeUpgradeMethod(),
        FinalizeUpgradeRequest.newBuilder().setClusterVersion(clusterVersion).build());
  }

  /**
   * A new random token, to be added with {@link #addToken}. Only whoever is given the text has it.
   */
  public static String newToken() {
    byte[] random = new byte[32];
    RANDOM.nextBytes(random);
    return "wnt_" + Base64.getUrlEncoder().withoutPadding().encodeToString(random);
  }

  /** The form in which the cluster knows a token. */
  public static String sha256Of(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8).toString();
  }

  /** Gateways take the token within a second. */
  public long addToken(NamedToken token) {
    return order(
        OperatorGrpc.getAddTokenMethod(), AddTokenRequest.newBuilder().setToken(token).build());
  }

  public ListTokensReply listTokens() {
    return call(OperatorGrpc.getListTokensMethod(), ListTokensRequest.getDefaultInstance());
  }

  public long revokeToken(String name) {
    return order(
        OperatorGrpc.getRevokeTokenMethod(), RevokeTokenRequest.newBuilder().setName(name).build());
  }

  /** One page of who made each commit and gave each order, newest first. */
  public LogReply log(LogRequest request) {
    return call(OperatorGrpc.getLogMethod(), request);
  }

  /** Starts building the index afresh from the stores. The status says when it is done. */
  public long rebuild() {
    return order(OperatorGrpc.getRebuildMethod(), RebuildRequest.getDefaultInstance());
  }

  /** The same for only these partitions, if the others can be kept. */
  public long rebuild(int... partitions) {
    var request = RebuildRequest.newBuilder();
    Arrays.stream(partitions).forEach(request::addPartitions);
    return order(OperatorGrpc.getRebuildMethod(), request.build());
  }

  /** Keeps all that can be read now. If the hold exists, it lasts at least this long from now. */
  public long addHold(String name, Duration lifetime) {
    return addHold(
        AddHoldRequest.newBuilder().setName(name).setLifetimeMs(lifetime.toMillis()).build());
  }

  /** The same, for a hold that starts at a TID or a renewal that shortens one. */
  public long addHold(AddHoldRequest request) {
    return order(OperatorGrpc.getAddHoldMethod(), request);
  }

  public ListHoldsReply listHolds() {
    return call(OperatorGrpc.getListHoldsMethod(), ListHoldsRequest.getDefaultInstance());
  }

  public long releaseHold(String name) {
    return order(
        OperatorGrpc.getReleaseHoldMethod(), ReleaseHoldRequest.newBuilder().setName(name).build());
  }

  /** A shorter window also applies to what is detached already, which may then go at once. */
  public long setGrace(Duration grace) {
    return setGrace(grace, ticket());
  }

  /** The same, but it is refused if the window has been set since the {@link #ticket} was made. */
  public long setGrace(Duration grace, String ticket) {
    var request = SetGraceRequest.newBuilder().setGraceMs(grace.toMillis()).setTicket(ticket);
    return call(OperatorGrpc.getSetGraceMethod(), request.build()).getTid();
  }

  /** Marks the present, for one order that is decided on what is read from now on. */
  public String ticket() {
    return call(OperatorGrpc.getTicketMethod(), TicketRequest.getDefaultInstance()).getTicket();
  }

  /** If one commit orphans more objects, they wait for {@link #approveSweep}. */
  public long setSweepLimit(long objects) {
    return order(
        OperatorGrpc.getSetSweepLimitMethod(),
        SetSweepLimitRequest.newBuilder().setObjects(objects).build());
  }

  /** Takes a share of the reachable objects such as {@code 25%}, a number, or {@code default}. */
  public long setSweepLimit(String text) {
    return order(
        OperatorGrpc.getSetSweepLimitMethod(),
        SetSweepLimitRequest.newBuilder().setText(text).build());
  }

  public long approveSweep(long sweep) {
    return order(
        OperatorGrpc.getApproveSweepMethod(),
        ApproveSweepRequest.newBuilder().setSweep(sweep).build());
  }

  /** Says what that approval would let go. It changes nothing. */
  public ApprovalPlan planApproval(long sweep) {
    return call(
        OperatorGrpc.getPlanApprovalMethod(),
        ApproveSweepRequest.newBuilder().setSweep(sweep).build());
  }

  /** Starts moving the node's partitions elsewhere. The status shows how many are left. */
  public long drain(String node) {
    return order(OperatorGrpc.getDrainMethod(), DrainRequest.newBuilder().setNode(node).build());
  }

  /** Starts adding a running ledger node to the members. The status shows when it is one. */
  public long addLedgerMember(String address) {
    return order(
        OperatorGrpc.getAddLedgerMemberMethod(),
        LedgerMemberRequest.newBuilder().setAddress(address).build());
  }

  /** Starts removing a member, or gives up adding one. */
  public long removeLedgerMember(String address) {
    return order(
        OperatorGrpc.getRemoveLedgerMemberMethod(),
        LedgerMemberRequest.newBuilder().setAddress(address).build());
  }

  /** Sets how long a node may be silent before its copies are made again elsewhere. */
  public long setRepairAfter(Duration silence) {
    return order(
        OperatorGrpc.getSetRepairAfterMethod(),
        SetRepairAfterRequest.newBuilder().setAfterMs(silence.toMillis()).build());
  }

  /** Holds that repair back for the rack's nodes, for so long from now. Zero ends it. */
  public long setMaintenance(String rack, Duration length) {
    return order(
        OperatorGrpc.getSetMaintenanceMethod(),
        SetMaintenanceRequest.newBuilder().setRack(rack).setForMs(length.toMillis()).build());
  }

  /** Takes a node that has stopped for good out of the status. */
  public long forgetNode(String node) {
    return order(
        OperatorGrpc.getForgetNodeMethod(), ForgetNodeRequest.newBuilder().setNode(node).build());
  }

  /** Appends a reference, and leaves the body. Returns a version of the parent that has it. */
  public long relink(long id, long parent) {
    return relink(List.of(id), parent);
  }

  /** The same for several objects, in one commit. */
  public long relink(List<Long> ids, long parent) {
    RelinkRequest.Builder request = RelinkRequest.newBuilder().setId(ids.get(0)).setUnder(parent);
    ids.stream().skip(1).forEach(id -> request.addMoreBuilder().setId(id));
    return relink(request);
  }

  /** The same for all the tops of what a commit detached, so that all its orphans are kept. */
  public long relinkCommit(long commit, long parent) {
    var request = RelinkCommitRequest.newBuilder().setCommit(commit).setUnder(parent).build();
    return call(OperatorGrpc.getRelinkCommitMethod(), withTicket(request)).getTid();
  }

  /** Like a relink, but {@code INVALID} if the parent has another restored copy of the original. */
  public long linkOnlyCopy(long id, long parent, long original) {
    return linkOnlyCopies(Map.of(original, id), parent);
  }

  /** The same for several, in one commit. The map gives each original's copy. */
  public long linkOnlyCopies(Map<Long, Long> copies, long parent) {
    RelinkRequest.Builder request = RelinkRequest.newBuilder().setUnder(parent);
    copies.forEach(
        (original, id) -> {
          if (request.hasOnlyCopyOf()) {
            request.addMoreBuilder().setId(id).setOnlyCopyOf(original);
          } else {
            request.setId(id).setOnlyCopyOf(original);
          }
        });
    return relink(request);
  }

  /**
   * Gives each object that the commit at this TID rewrote its earlier body and references, in one
   * commit. If some have been written since, or it would detach the work of another commit, it
   * changes nothing, and a {@code CONFLICT} names the objects that are in the way.
   */
  public UndoReply undo(long tid) {
    return undo(UndoRequest.newBuilder().setTid(tid).build());
  }

  /** An undo with any of the request's options. The request needs no ticket. */
  public UndoReply undo(UndoRequest request) {
    return request.getLinksOnly()
        ? link(
            OperatorGrpc.getUndoMethod(),
            request,
            (refusal, atOnce) -> atOnce && !isObstructed(request))
        : call(OperatorGrpc.getUndoMethod(), withTicket(request));
  }

  /**
   * Puts back just the references that the commit dropped, and keeps all that was written since. It
   * is a {@code CONFLICT} if a later commit has dropped one of them again.
   */
  public UndoReply undoLinks(long tid) {
    return undo(UndoRequest.newBuilder().setTid(tid).setLinksOnly(true).build());
  }

  /** Says what that undo would do now, or fails as it would. It changes nothing. */
  public UndoPlan planUndo(UndoRequest request) {
    return call(OperatorGrpc.getPlanUndoMethod(), request);
  }

  /** Says whether the root reaches all that an undo or a relink was meant to bring back. */
  public RescueVerdict checkRescue(CheckRescueRequest request) {
    return call(OperatorGrpc.getCheckRescueMethod(), request);
  }

  /** Whether a new ticket would get a conflict too. */
  private boolean isObstructed(UndoRequest request) {
    try {
      planUndo(request);
      return false;
    } catch (WinnowException e) {
      return e.error() == Failure.Error.CONFLICT;
    }
  }

  private long relink(RelinkRequest.Builder request) {
    return link(
            OperatorGrpc.getRelinkMethod(),
            request.build(),
            (refusal, atOnce) -> atOnce || refusal.ids().contains(request.getUnder()))
        .getTid();
  }

  /**
   * A gateway gives up on a busy parent after some tries, and refuses if a reference to the object
   * has been dropped since the ticket. For a much shared object that happens all the time, so a
   * call that was refused at once may get a new ticket. After a longer wait, the drop may have been
   * a detach that must stand.
   */
  private <Q extends Message, R> R link(
      MethodDescriptor<Q, R> method,
      Q request,
      BiPredicate<WinnowException, Boolean> getsNewTicket) {
    AtomicLong sentNanos = new AtomicLong();
    return Conflicts.retry(
        gateways.timeout(),
        () -> {
          Q attempt = withTicket(request);
          sentNanos.set(System.nanoTime());
          return call(method, attempt);
        },
        e ->
            e.error() == Failure.Error.CONFLICT
                && getsNewTicket.test(e, System.nanoTime() - sentNanos.get() <= AT_ONCE.toNanos()));
  }

  private <Q extends Message> long order(MethodDescriptor<Q, Done> method, Q request) {
    return call(method, withTicket(request)).getTid();
  }

  /** Every attempt carries one ticket, so that an attempt which arrives late changes nothing. */
  @SuppressWarnings("unchecked") // A message's builder builds that kind of message.
  private <Q extends Message> Q withTicket(Q request) {
    var field = request.getDescriptorForType().findFieldByName("ticket");
    return (Q) request.toBuilder().setField(field, ticket()).build();
  }

  private <Q extends Message, R> R call(MethodDescriptor<Q, R> method, Q request) {
    return Gateways.await(gateways.call(method, request));
  }
}
