package winnow.consensus;

import com.google.common.net.HostAndPort;
import java.util.Collection;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.util.ProtoUtils;
import winnow.consensus.restart.KnownMembers;
import winnow.model.LedgerMembers;
import winnow.model.LedgerMembers.Holder;
import winnow.runtime.Consensus.Place;

/**
 * Converts between Ratis's configurations and lists of members. A changed list has its version in
 * each peer's admin address, which Ratis stores and never uses.
 */
final class RaftPeers {
  private static final String ID = "member-";
  private static final String VERSION = "list-";

  private RaftPeers() {}

  static RaftPeerId id(int seat) {
    return RaftPeerId.valueOf(ID + seat);
  }

  static int seatOf(RaftPeerId id) {
    return Integer.parseInt(id.toString().substring(ID.length()));
  }

  static RaftPeer peer(int seat, String address, long version) {
    return RaftPeer.newBuilder()
        .setId(id(seat))
        .setAddress(RatisConsensus.Settings.raftAddress(address).toString())
        .setAdminAddress(version == 0 ? null : VERSION + version)
        .build();
  }

  static List<RaftPeer> peers(List<Holder> holders, long version) {
    return holders.stream().map(it -> peer(it.seat(), it.address(), version)).toList();
  }

  /** What Ratis goes by while neither log nor state has a list. Only a founder may lead by it. */
  static List<RaftPeer> atFirst(KnownMembers members) {
    return members.isMember()
        ? peers(members.current().seats(), 0)
        : List.of(peer(members.seat().place(), members.self(), 0));
  }

  static LogEntryProto entryAt(Place place, LedgerMembers list) {
    return LogEntryProto.newBuilder()
        .setTerm(place.term())
        .setIndex(place.index())
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(ProtoUtils.toRaftPeerProtos(peers(list.seats(), list.version())))
                .addAllOldPeers(ProtoUtils.toRaftPeerProtos(peers(list.previous(), 0))))
        .build();
  }

  static LedgerMembers listIn(RaftConfigurationProto entry) {
    return listOf(
        ProtoUtils.toRaftPeers(entry.getPeersList()),
        ProtoUtils.toRaftPeers(entry.getOldPeersList()));
  }

  static LedgerMembers listIn(RaftConfiguration configuration) {
    return listOf(configuration.getCurrentPeers(), configuration.getPreviousPeers());
  }

  /** In a log of 0.5.0, a founder that has moved has its old address in the old list. */
  private static LedgerMembers listOf(Collection<RaftPeer> peers, Collection<RaftPeer> old) {
    String mark = peers.iterator().next().getAdminAddress();
    if (mark == null || !mark.startsWith(VERSION)) {
      return LedgerMembers.NONE;
    }
    return new LedgerMembers(
        Long.parseLong(mark.substring(VERSION.length())),
        peers.stream().map(RaftPeers::holder).toList(),
        old.stream()
            .map(one -> peers.stream().filter(one::equals).findAny().orElse(one))
            .map(RaftPeers::holder)
            .toList());
  }

  private static Holder holder(RaftPeer peer) {
    HostAndPort raft = HostAndPort.fromString(peer.getAddress());
    return new Holder(
        seatOf(peer.getId()), HostAndPort.fromParts(raft.getHost(), raft.getPort() - 1).toString());
  }
}
