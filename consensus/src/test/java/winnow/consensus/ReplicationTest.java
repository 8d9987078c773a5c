package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.platform.security.Identity;
import winnow.platform.security.Secret;
import winnow.runtime.Unavailable;

class ReplicationTest {
  @TempDir Path root;

  @Test
  void pipelinedAppendsArriveEverywhereInOrder() throws IOException {
    try (Members members = new Members(root, 3)) {
      members.startAll();
      members.commit("");
      List<byte[]> entries = IntStream.range(0, 5000).mapToObj(i -> bytes("entry " + i)).toList();

      members.pipeline(entries, entries.size());

      entries.forEach(entry -> members.acknowledged.add(Node.digest(entry)));
      members.awaitAgreement();
    }
  }

  @Test
  void entriesOfAllSizesStayInOrderBetweenTheCallsAndTheStream() throws IOException {
    try (Members members = Members.started(root, 3)) {
      for (int longest : new int[] {1_000, 150_000, 1_500_000}) {
        members.commitUntilDirect();
        List<byte[]> entries =
            IntStream.range(0, 40)
                .mapToObj(i -> random(longest + i, i % 9 == 4 ? longest : 100))
                .toList();
        members.pipeline(entries, entries.size());
        entries.forEach(entry -> members.acknowledged.add(Node.digest(entry)));
      }
      members.awaitAgreement();
    }
  }

  @Test
  void aFollowerThatLosesItsLogBetweenTwoCallsIsRefilled() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.commitUntilDirect();
      int follower = members.follower();
      members.stop(follower);
      members.wipe(follower);
      members.start(follower);

      members.commitUntilDirect();
      members.awaitAgreement();
    }
  }

  @Test
  void whatSurvivesALeaderIsAPrefixOfItsAppends() throws IOException {
    // All three must be proven first: one dead member and one unproven elect nobody, by design.
    try (Members members = Members.started(root, 3)) {
      List<byte[]> ofThreePieces =
          IntStream.range(0, 30).mapToObj(i -> random(i, 2_500_000)).toList();
      List<String> appended = new ArrayList<>(members.acknowledged);
      ofThreePieces.forEach(entry -> appended.add(Node.digest(entry)));
      int first = members.pipeline(ofThreePieces, 2);
      members.stop(first);

      members.acknowledged.clear();
      members.acknowledged.addAll(members.node(members.leader()).entries());
      assertThat(members.acknowledged).hasSizeGreaterThan(2);
      assertThat(appended).startsWith(members.acknowledged.toArray(String[]::new));
      members.commit("after");
      members.start(first);
      members.awaitAgreement();
    }
  }

  @Test
  void anAppendForAnEndedTermIsDropped() throws IOException {
    try (Members members = new Members(root, 1)) {
      members.startAll();
      members.commit("first");
      long old = members.node(0).leadingTerm;
      members.stop(0);
      Node again = members.start(0);
      members.leader();

      again.loop.execute(() -> again.consensus.append(old, bytes("stale")));
      members.commit("second");

      assertThat(again.entries()).containsExactly("first", "second");
    }
  }

  @Test
  void theLargestEntryCommitsAndReadsBack() throws IOException {
    try (Members members = new Members(root, 3)) {
      members.startAll();
      byte[] largest = random(1, Members.HUGE_ENTRY_BYTES);
      members.commit(largest);
      members.awaitAgreement();

      Node follower = members.node(members.follower());
      long index = follower.placeOf(largest).index();
      assertThat(Node.digest(follower.consensus.read(index))).isEqualTo(Node.digest(largest));
      assertThat(follower.consensus.read(index - 1)).isNull();
      assertThatThrownBy(() -> follower.consensus.read(index + 9)).isInstanceOf(Unavailable.class);
    }
  }

  @Test
  void aCutFreesSegmentsButNoPieceOfALaterEntry() throws IOException {
    try (Members members = new Members(root, 1)) {
      Node node = members.start(0);
      members.commit("early");
      members.commitMuch();
      byte[] wide = random(2, 12 << 20);
      members.commit(wide);
      Path oldest = members.segments(0).getFirst();

      node.saveAndCut(node.placeOf(wide).index() - 1);
      members.await("the cut", () -> !Files.exists(oldest));

      assertThat(node.consensus.read(node.placeOf(wide).index())).isEqualTo(wide);
      assertThatThrownBy(() -> node.consensus.read(node.placeOf(bytes("early")).index()))
          .isInstanceOf(Unavailable.class);
      members.cutEverywhere();
    }
  }

  @Test
  void aReadDuringTheStartDoesNotTakeTheEntryForCut() throws IOException {
    try (Members members = Members.started(root, 1)) {
      long index = members.node(0).placeOf(bytes("first")).index();
      members.node(0).saveAndCut(-1);
      members.stop(0);

      assertThat(members.start(0).consensus.read(index)).isEqualTo(bytes("first"));
    }
  }

  @Test
  void aMemberMovesToAnotherAddress() throws IOException {
    try (Members members = new Members(root, 3)) {
      members.startAll();
      members.commit("before");
      members.awaitAgreement();
      members.stop(2);
      members.wipe(2);
      members.addresses.set(2, members.freeAddress());

      members.start(2);
      for (int member : List.of(0, 1)) {
        members.stop(member);
        Node restarted = members.start(member);
        members.await("its proof", restarted::proven);
        members.commit("after restarting " + member);
      }
      members.awaitAgreement();
    }
  }

  @Test
  void anEmptyMachineReplacesAMemberWhileTheLogGrowsAndIsCut() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int replaced = members.follower();
      members.stop(replaced);
      members.wipe(replaced);
      members.commitMuch();
      members.cutEverywhere();

      Node fresh = members.start(replaced);
      members.await(
          "its proof",
          () -> {
            members.commitMuch();
            members.node(members.leader()).saveAndCut(Long.MAX_VALUE);
            return fresh.proven();
          });

      members.awaitAgreement();
      assertThat(fresh.copied).isTrue();
    }
  }

  @Test
  void overTlsOnlyAMemberWithTheClustersCertificateGetsTheLog() throws IOException {
    try (Members members = new Members(root, 3)) {
      Identity own = members.secret.identity();
      Secret foreign = Secret.create(Files.createDirectories(root.resolve("foreign")));
      Identity stranger = foreign.identity();
      members.tls = member -> tls(member == 2 ? stranger : own, own);
      members.startAll();
      members.commit("secret");
      members.commitMuch();
      assertThat(members.node(2).entries()).isEmpty();

      members.stop(2);
      members.tls = _ -> tls(own, own);
      members.start(2);
      members.awaitAgreement();
    }
  }

  private static RatisConsensus.Tls tls(Identity shown, Identity trusting) {
    return new RatisConsensus.Tls(shown.keys().getKeyManagers()[0], trusting.trustInMembers());
  }

  @Test
  void aTakenPortIsNamed() throws IOException {
    try (Members members = new Members(root, 1)) {
      int port = RatisConsensus.Settings.raftAddress(members.addresses.getFirst()).getPort();
      try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        Node node = members.start(0);
        Members.waitUntil("the failure", node.failure::isDone);
        assertThat(node.failure.join()).hasMessageContaining(":" + port);
        assertThat(Throwables.getCausalChain(node.failure.join()))
            .anyMatch(BindException.class::isInstance);
      }
    }
  }

  private static byte[] bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static byte[] random(long seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }
}
