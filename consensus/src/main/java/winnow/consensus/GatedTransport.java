package winnow.consensus;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcFactory;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.server.GrpcServicesImpl;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.StatusRuntimeException;
import winnow.consensus.restart.KnownMembers;

/**
 * Ratis's gRPC transport, with everything that comes in, and every candidacy, put through a gate.
 */
final class GatedTransport implements RaftServerRpc {
  /** Ratis makes one by its class's name. */
  static final class Type implements RpcType {
    @Override
    public String name() {
      return Type.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
      return parameters.getNonNull(name(), Factory.class);
    }
  }

  record Factory(
      RatisConsensus.Settings settings,
      KnownMembers members,
      RaftMessageFilter gate,
      Intake intake,
      Events events,
      Retention retention,
      DirectCalls calls)
      implements ServerFactory {
    Parameters asParameters() {
      Parameters parameters = new Parameters();
      parameters.put(getRpcType().name(), this, Factory.class);
      return parameters;
    }

    @Override
    public RpcType getRpcType() {
      return new Type();
    }

    @Override
    public RaftServerRpc newRaftServerRpc(RaftServer server) {
      Parameters parameters = new Parameters();
      RatisConsensus.Tls tls = settings.tls();
      if (tls != null) {
        GrpcConfigKeys.TLS.setConf(parameters, new GrpcTlsConfig(tls.keys(), tls.trust(), true));
      }
      GrpcConfigKeys.Server.setServicesCustomizer(
          parameters, (port, _) -> RaftPortLimit.install(port));
      GrpcServicesImpl grpc =
          (GrpcServicesImpl) new GrpcFactory(parameters).newRaftServerRpc(asSeenByPeers(server));
      return new GatedTransport(grpc, members, gate);
    }

    /** Ratis's client and admin services share the port. They are refused with all the rest. */
    private RaftServer asSeenByPeers(RaftServer server) {
      return Reflection.newProxy(
          RaftServer.class,
          (_, method, arguments) ->
              switch (method.getName()) {
                case "getId" -> server.getId();
                case "getProperties" -> server.getProperties();
                case "appendEntriesAsync" ->
                    intake.append((AppendEntriesRequestProto) arguments[0]);
                case "requestVote" -> gate.vote((RequestVoteRequestProto) arguments[0]);
                case "installSnapshot" ->
                    gate.behindTheCut((InstallSnapshotRequestProto) arguments[0]);
                default -> throw new UnsupportedOperationException(method.getName());
              });
    }

    @Override
    public LogAppender newLogAppender(
        RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
      retention.follow(follower);
      ((GatedTransport) server.getRaftServer().getServerRpc()).introduce(follower.getId());
      return new Appender(
          server,
          leader,
          follower,
          gate,
          events,
          calls,
          retention,
          () -> members.addressOf(RaftPeers.seatOf(follower.getId())));
    }
  }

  private final GrpcServicesImpl grpc;
  private final KnownMembers members;
  private final RaftMessageFilter gate;
  private final Redial redial;

  private GatedTransport(GrpcServicesImpl grpc, KnownMembers members, RaftMessageFilter gate) {
    this.members = members;
    this.grpc = grpc;
    this.gate = gate;
    this.redial = new Redial(grpc);
  }

  /** For a leader, every so often. */
  void redialIfSilent(FollowerInfo follower, long leadersIndex) {
    redial.silentFor(follower.getId(), follower.getLastRpcResponseTime().elapsedTimeMs());
    redial.follows(follower.getId(), follower.getMatchIndex(), leadersIndex);
  }

  GrpcServicesImpl grpc() {
    return grpc;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    gate.stand(request);
    gate.updateCandidateList();
    RaftPeerId voter = RaftPeerId.valueOf(request.getServerRequest().getReplyId());
    redial.asking(voter);
    RequestVoteReplyProto reply =
        askVoter(
            voter,
            request.toBuilder().setServerRequest(gate.stamp(request.getServerRequest())).build());
    redial.answered(voter);
    return reply;
  }

  /** Blocks. Opens the connection that an election would need, which takes longer than the vote. */
  void greet(RaftPeerId voter) {
    try {
      askVoter(voter, RaftMessageFilter.greeting(voter));
    } catch (IOException | StatusRuntimeException e) {
      // It is down, or this log has closed.
    }
  }

  private RequestVoteReplyProto askVoter(RaftPeerId voter, RequestVoteRequestProto request)
      throws IOException {
    introduce(voter);
    try {
      return grpc.requestVote(request);
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() != Status.Code.UNAVAILABLE) {
        throw e;
      }
      // After a peer's long absence its channel waits up to two minutes before it connects again.
      grpc.handleException(voter, e, true);
      return grpc.requestVote(request);
    }
  }

  /** gRPC keeps a peer's first address, so it is told only once this member knows the list. */
  private void introduce(RaftPeerId peer) {
    int seat = RaftPeers.seatOf(peer);
    grpc.addRaftPeers(List.of(RaftPeers.peer(seat, members.addressOf(seat), 0)));
  }

  /**
   * The founders' addresses come from the settings, and not from the log, so that they can move.
   */
  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(
      StartLeaderElectionRequestProto request) {
    throw new UnsupportedOperationException("the restart rule needs a pre-vote in every election");
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request) {
    return grpc.appendEntries(request);
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request) {
    return grpc.installSnapshot(request);
  }

  @Override
  public void handleException(RaftPeerId peer, Exception e, boolean reconnect) {
    grpc.handleException(peer, e, reconnect);
  }

  @Override
  public RpcType getRpcType() {
    return new Type();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return grpc.getInetSocketAddress();
  }

  @Override
  public void start() throws IOException {
    grpc.start();
  }

  @Override
  public void close() throws IOException {
    grpc.close();
  }
}
