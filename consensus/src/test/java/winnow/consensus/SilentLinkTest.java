package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.ratis.util.Timestamp;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.Relays.Relay;

/** Connections stay open and carry little or nothing more, as after a network fault. */
class SilentLinkTest {
  @TempDir Path root;
  private Members members;
  private Relays relays;

  @BeforeEach
  void startBehindRelays() throws IOException {
    members = new Members(root, 3);
    relays = new Relays(members);
    members.startAll();
    members.commit("first");
    members.awaitAgreement();
  }

  @AfterEach
  void stop() throws IOException {
    relays.close();
    members.close();
  }

  @Test
  void theLeaderReachesAFollowerAgain() {
    toAFollower().forEach(Relay::silence);

    members.commit("after the fault");
    members.awaitAgreement();
  }

  @Test
  void entriesWhoseCallsAreLostGoOnTheStream() {
    members.commitUntilDirect();
    relays.ofCalls().forEach(Relay::silence);

    members.commit("after the fault");
    members.awaitAgreement();
  }

  /** Heartbeats have a connection of their own. */
  @Test
  void theLeaderReachesAFollowerAgainThatStillAnswersHeartbeats() {
    toAFollower().forEach(Relay::silenceTheNextThatCarriesMuch);

    members.commit("long ".repeat(20_000));
    members.awaitAgreement();
  }

  @Test
  void candidatesReachTheirVotersAgain() {
    relays.ofRaft().forEach(Relay::silence);
    members.await("the leader to give up", () -> members.anyLeader().isEmpty());

    members.commit("after the fault");
    members.awaitAgreement();
  }

  @Test
  void aLeaderWhoseHeartbeatsArriveAndWhoseEntriesDoNotHandsOver() {
    int cutOff = members.leader();
    relays.from(cutOff).forEach(Relay::silenceAllThatCarryMuch);

    members.commit("long ".repeat(20_000));

    assertThat(members.leader()).isNotEqualTo(cutOff);
    members.awaitAgreement();
  }

  /** The entry is larger than the stream's window, which never opens again. */
  @Test
  void heartbeatsGoOnWhileALargeEntryWaitsForItsStream() {
    toAFollower().forEach(Relay::silenceAllThatCarryMuch);
    members.commit(new byte[14 << 20]);

    Set<Timestamp> heartbeats = new HashSet<>();
    members.await(
        "a dozen heartbeats beside one full stream",
        () -> {
          OpenLog log = members.node(members.leader()).consensus.log();
          FieldSupport.extraction()
              .fieldValue("retention", Retention.class, log)
              .followers()
              .stream()
              .filter(it -> it.getMatchIndex() + 4 < it.getNextIndex())
              .filter(it -> it.getNextIndex() < log.last().index())
              .findAny()
              .ifPresentOrElse(
                  stuck -> heartbeats.add(stuck.getLastHeartbeatSendTime()), heartbeats::clear);
          return heartbeats.size() >= 12;
        });
  }

  private Stream<Relay> toAFollower() {
    int follower = members.follower();
    return relays.ofRaft().filter(relay -> relay.callee == follower);
  }
}
