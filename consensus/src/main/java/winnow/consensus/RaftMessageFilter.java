package winnow.consensus;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftGroupMemberId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.exceptions.RaftException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import winnow.consensus.disk.DurableReplies;
import winnow.consensus.restart.RejoinTerms;
import winnow.model.LedgerMembers;
import winnow.runtime.Addressing;
import winnow.runtime.Consensus.Place;

/**
 * Stands between Ratis and its peers, and holds it to the restart rule's admission.
 *
 * <p>Its lock also orders votes and fences against appends. Ratis checks an append's term under its
 * own lock but extends the log outside it, so a vote in between would be given on too short a log.
 */
final class RaftMessageFilter {
  private static final Duration COPY_POLL = Duration.ofMillis(50);

  private final Supplier<RaftServer.Division> division;
  private final Supplier<@Nullable RejoinTerms> admission;
  private final LongSupplier database;
  private final RaftStateMachine delivery;
  private final LogFolder folder;
  private final Events events;
  private final DurableReplies replies = new DurableReplies();
  private final CandidateList list = new CandidateList();
  private volatile boolean running;
  private final Abstention abstention =
      new Abstention(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));

  RaftMessageFilter(
      Supplier<RaftServer.Division> division,
      Supplier<@Nullable RejoinTerms> admission,
      LongSupplier database,
      RaftStateMachine delivery,
      LogFolder folder,
      Events events) {
    this.division = division;
    this.admission = admission;
    this.database = database;
    this.delivery = delivery;
    this.folder = folder;
    this.events = events;
  }

  synchronized void setRunning(boolean running) {
    this.running = running;
  }

  /** See {@link CandidateList#update}. Appends do this by themselves. */
  void updateCandidateList() {
    list.update(division.get());
  }

  /** The newest list in the log, committed or not. None if the log knows of no change. */
  LedgerMembers members() {
    return list.logged(division.get());
  }

  boolean isRunning() {
    return running;
  }

  synchronized CompletableFuture<AppendEntriesReplyProto> append(AppendEntriesRequestProto request)
      throws IOException {
    admit(request.getServerRequest());
    long before = term();
    if (request.getLeaderTerm() >= before && contradicts(Terms.place(request.getPreviousLog()))) {
      events.needsStateOf(RaftPeerId.valueOf(request.getServerRequest().getRequestorId()));
      throw new IOException("this member's state is not from the leader's log; it will copy");
    }
    CompletableFuture<AppendEntriesReplyProto> reply =
        ((RaftServerAsynchronousProtocol) division.get()).appendEntriesAsync(request);
    list.update(division.get());
    if (term() != before) {
      if (reply.isCompletedExceptionally()) {
        events.diskFailed(reply.exceptionNow());
      }
      syncTerm();
    }
    return request.getEntriesCount() == 0
        ? reply
        : replies.hold(reply, division.get().getRaftLog());
  }

  /** Only a forced recovery can leave a member with commits that its leader never had. */
  private boolean contradicts(Place leaders) {
    Place applied = delivery.applied();
    return leaders.index() == applied.index()
        ? leaders.term() != applied.term()
        : leaders.index() < applied.index() && leaders.term() > applied.term();
  }

  /** A request that names no candidate. It is answered with nothing, and Ratis does not see it. */
  static RequestVoteRequestProto greeting(RaftPeerId voter) {
    return RequestVoteRequestProto.newBuilder()
        .setServerRequest(RaftRpcRequestProto.newBuilder().setReplyId(voter.toByteString()))
        .build();
  }

  synchronized RequestVoteReplyProto vote(RequestVoteRequestProto request) throws IOException {
    if (request.getServerRequest().getRequestorId().isEmpty()) {
      return RequestVoteReplyProto.getDefaultInstance();
    }
    RejoinTerms terms = admit(request.getServerRequest());
    if (!terms.allows(Terms.place(request.getCandidateLastEntry()))) {
      throw new IOException("this member restarted, and gives no vote below " + terms);
    }
    RequestVoteReplyProto reply = askRatis(asRatisWouldHear(request));
    if (!reply.getServerReply().getSuccess()) {
      abstention.refusedAVote();
    } else if (request.getPreVote()) {
      // So no candidate is more than one term ahead of a majority, which a fence relies on.
      fence(request.getCandidateTerm());
    }
    // A candidate ignores a vote that comes with an empty log; the admission has made it safe.
    return reply.toBuilder().clearLastEntry().build();
  }

  /**
   * Ratis refuses a candidate that its own log does not list, so a member with an old list could
   * keep the only whole log from winning. Such a vote is given in this member's own name. It must
   * be the term's first, since Ratis would give that name another.
   */
  private RequestVoteRequestProto asRatisWouldHear(RequestVoteRequestProto request) {
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    if (lists(candidate) || (!request.getPreVote() && request.getCandidateTerm() <= term())) {
      return request;
    }
    ByteString self = division.get().getId().toByteString();
    return request.toBuilder()
        .setServerRequest(request.getServerRequest().toBuilder().setRequestorId(self))
        .build();
  }

  private boolean lists(RaftPeerId member) {
    return division.get().getRaftConf().getCurrentPeers().stream()
        .map(RaftPeer::getId)
        .anyMatch(member::equals);
  }

  /** Throws unless this member may ask for that vote: it votes for itself on the same terms. */
  void stand(RequestVoteRequestProto request) throws IOException {
    if (!admitted().allows(Terms.place(request.getCandidateLastEntry()))) {
      throw new IOException("this member restarted, and has not caught up");
    }
    if (abstention.lasts()) {
      throw new IOException("this member is slow, and lets another lead");
    }
    if (!request.getPreVote()) {
      syncTerm();
    }
  }

  /** Keeps this member from standing for election for a while. It still votes. */
  void abstain() {
    abstention.begin();
  }

  /** Durably raises the term, which deposes this member if it leads. */
  synchronized void fence(long term) throws IOException {
    if (!running) {
      throw new IOException("the log is not open");
    }
    if (term > term()) {
      // Ratis takes a new term only from a message, so it gets a candidacy in a name that it knows.
      RaftPeerId self = division.get().getId();
      RaftPeerId candidate =
          lists(self)
              ? self
              : division.get().getRaftConf().getCurrentPeers().iterator().next().getId();
      askRatis(
          RequestVoteRequestProto.newBuilder()
              .setServerRequest(
                  RaftRpcRequestProto.newBuilder()
                      .setRequestorId(candidate.toByteString())
                      .setReplyId(self.toByteString())
                      .setRaftGroupId(
                          RaftProtos.RaftGroupIdProto.newBuilder()
                              .setId(division.get().getMemberId().getGroupId().toByteString())))
              .setCandidateTerm(term)
              .build());
    }
  }

  private RequestVoteReplyProto askRatis(RequestVoteRequestProto request) throws IOException {
    RequestVoteReplyProto reply;
    try {
      reply = ((RaftServerProtocol) division.get()).requestVote(request);
    } catch (RaftException refusal) {
      throw refusal;
    } catch (IOException e) {
      events.diskFailed(e);
      throw e;
    }
    if (!request.getPreVote()) {
      syncTerm();
    }
    return reply;
  }

  private void syncTerm() throws IOException {
    try {
      folder.syncNames();
    } catch (ClosedByInterruptException e) {
      // Ratis interrupts the requests of an election that is over. This one fails; the disk is
      // fine.
      throw e;
    } catch (IOException e) {
      events.diskFailed(e);
      throw e;
    }
  }

  /**
   * The leader has cut entries that this member lacks. Ratis's own installation would keep any of
   * the old log that reaches past the copy, even where it is wrong, so Ratis is not told: the owner
   * copies the state and opens the log anew.
   */
  InstallSnapshotReplyProto behindTheCut(InstallSnapshotRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    admit(header);
    Place first = Terms.place(request.getNotification().getFirstAvailableTermIndex());
    long saved = delivery.saved().index();
    InstallSnapshotResult result;
    if (request.getLeaderTerm() < term()) {
      result = InstallSnapshotResult.NOT_LEADER;
    } else if (saved >= first.index() && !contradicts(first)) {
      result = InstallSnapshotResult.ALREADY_INSTALLED;
    } else {
      result = InstallSnapshotResult.IN_PROGRESS;
      events.needsStateOf(RaftPeerId.valueOf(header.getRequestorId()));
      // The leader asks again as soon as it has the answer.
      Uninterruptibles.sleepUninterruptibly(COPY_POLL);
    }
    return InstallSnapshotReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setRaftGroupId(header.getRaftGroupId()))
        .setTerm(term())
        .setResult(result)
        .setSnapshotIndex(saved)
        .build();
  }

  /** Names this member's database on a request, in a field that Ratis uses only for clients. */
  RaftRpcRequestProto stamp(RaftRpcRequestProto header) {
    return header.toBuilder()
        .setSlidingWindowEntry(
            RaftProtos.SlidingWindowEntry.newBuilder().setSeqNum(database.getAsLong()))
        .build();
  }

  private RejoinTerms admit(RaftRpcRequestProto header) throws IOException {
    RejoinTerms terms = admitted();
    RaftGroupMemberId self = division.get().getMemberId();
    if (!header.getRaftGroupId().getId().equals(self.getGroupId().toByteString())) {
      throw new IOException("this member belongs to another cluster");
    }
    long theirs = header.getSlidingWindowEntry().getSeqNum();
    if (Addressing.differ(theirs, database.getAsLong())) {
      throw new IOException("this member belongs to another database with the same secret");
    }
    if (!header.getReplyId().equals(self.getPeerId().toByteString())) {
      throw new IOException(
          "this is "
              + self.getPeerId()
              + "; list the ledger's members in the same order on every node");
    }
    return terms;
  }

  private RejoinTerms admitted() throws IOException {
    RejoinTerms terms = admission.get();
    if (terms == null || !running) {
      throw new IOException("this member restarted, and has not been admitted yet");
    }
    return terms;
  }

  private long term() {
    return division.get().getInfo().getCurrentTerm();
  }
}
