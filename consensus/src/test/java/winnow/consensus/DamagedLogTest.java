package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.runtime.Damaged;
import winnow.runtime.Unavailable;

class DamagedLogTest {
  @TempDir Path root;

  @Test
  void aTornWriteOnEveryMemberLosesNothing() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stopAll();
      for (int member = 0; member < 3; member++) {
        byte[] halfAnEntry = Arrays.copyOf(new byte[] {100, 8, 3, 16}, 4096);
        Files.write(members.segments(member).getLast(), halfAnEntry, StandardOpenOption.APPEND);
      }

      members.startAll();

      members.commit("after the power cut");
      members.awaitAgreement();
    }
  }

  @Test
  void aSegmentDamagedWhileStoppedIsRefilled() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.commitMuch();
      members.stopAll();
      damage(members.segments(0).get(1));

      members.startAll();

      members.awaitAgreement();
    }
  }

  @Test
  void twoDamagedLogsOfThreeElectNobody() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stop(2);
      members.commitMuch();
      members.stopAll();
      damage(members.segments(0).get(1));
      damage(members.segments(1).get(1));

      members.startAll();

      members.assertNoLeader();
    }
  }

  @Test
  void damageFoundByAReadIsNeverServedAndTheMemberCarriesOn() throws IOException {
    try (Members members = Members.started(root, 3)) {
      byte[] old = new byte[3_000_000];
      members.commit(old);
      members.commit(new byte[Members.HUGE_ENTRY_BYTES]);
      members.commitMuch();
      members.awaitAgreement();
      int follower = members.follower();
      Node node = members.node(follower);
      long index = node.placeOf(old).index();
      damage(members.segments(follower).stream().filter(DamagedLogTest::isLarge).findFirst().get());

      assertThatThrownBy(() -> node.consensus.read(index)).isInstanceOf(Unavailable.class);

      members.await("the repair", () -> canRead(node, index));
      assertThat(node.consensus.read(index)).isEqualTo(old);
      members.commit("after the repair");
      members.awaitAgreement();
    }
  }

  @Test
  void aLogThatStartsAfterTheSavedStateIsGivenUp() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.commitMuch();
      members.cutEverywhere();
      members.stop(0);
      members.loseState(0);

      Node node = members.start(0);

      members.awaitAgreement();
      assertThat(node.copied).isTrue();
    }
  }

  @Test
  void aSavedStateThatOutlivedItsLogCarriesOn() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.node(0).saveAndCut(-1);
      members.stop(0);
      MoreFiles.deleteRecursively(members.folder(0));
      members.commit("meanwhile");

      Node node = members.start(0);

      members.awaitAgreement();
      assertThat(node.copied).isFalse();
    }
  }

  @Test
  void aMemberThatLostLogBelowItsSavedStateIsNotProvenWhileThatPartIsKept() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.commitMuch();
      members.awaitAgreement();
      members.node(0).saveAndCut(-1);
      members.stop(0);
      damage(members.segments(0).get(1));
      Node node = members.start(0);
      members.commit("after the restart");
      members.awaitAgreement();

      node.saveAndCut(-1);
      assertThat(node.proven()).isFalse();
      node.saveAndCut(Long.MAX_VALUE);
      assertThat(node.proven()).isTrue();
    }
  }

  /** The old file stands for pages that a failed fsync left only in the cache. */
  @Test
  void aRestartWritesTheOpenSegmentAnewRatherThanTrustItsPages() throws IOException {
    try (Members members = Members.started(root, 1)) {
      members.commit("second");
      members.stopAll();
      Path pages = Files.createLink(root.resolve("pages"), members.segments(0).getLast());
      members.startAll();
      members.commit("third");
      members.stopAll();

      Files.write(pages, new byte[(int) Files.size(pages)]);
      members.startAll();

      members.awaitAgreement();
    }
  }

  @Test
  void aLoneMemberStopsRatherThanDropADamagedSegment() throws IOException {
    try (Members members = Members.started(root, 1)) {
      members.commitMuch();
      members.stopAll();
      List<Path> segments = members.segments(0);
      damage(segments.get(1));

      Node node = members.start(0);

      Members.waitUntil("the refusal", node.failure::isDone);
      assertThat(node.failure.join()).isInstanceOf(Damaged.class);
      assertThat(members.segments(0)).isEqualTo(segments);
    }
  }

  @Test
  void aFailedSyncStopsTheMemberAndAcknowledgesNothing() throws IOException {
    try (Members members = Members.started(root, 1)) {
      Node node = members.node(0);
      Files.move(members.folder(0), root.resolve("unplugged"));

      node.append(new byte[1]);

      Members.waitUntil("the stop", node.failure::isDone);
      assertThat(node.failure.join()).hasMessageContaining("the ledger's log cannot be written");
      assertThat(node.entries()).containsExactly("first");
    }
  }

  private static boolean isLarge(Path file) {
    return file.toFile().length() > 1_000_000;
  }

  private static boolean canRead(Node node, long index) {
    try {
      return node.consensus.read(index) != null;
    } catch (Unavailable e) {
      return false;
    }
  }

  private static void damage(Path segment) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(segment.toFile(), "rw")) {
      file.seek(file.length() / 2);
      file.writeLong(0x0123456789abcdefL);
    }
  }
}
