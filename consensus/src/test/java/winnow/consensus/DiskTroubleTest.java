package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.api.parallel.Isolated;
import winnow.model.LedgerMembers;
import winnow.platform.Folders;
import winnow.runtime.Consensus.Place;
import winnow.world.real.Strace;

/** A member's disk fails or is slow. The faults are real ones, which strace puts into its calls. */
@Isolated("a process can have only one tracer")
class DiskTroubleTest {
  @TempDir Path root;

  @Test
  void anErrorInAnyCallOnAnyFileAtTheStartLosesNothing() throws IOException {
    try (Members members = Members.started(root, 1)) {
      members.stop(0);
      var settings =
          new RatisConsensus.Settings(
              members.folder(0), "cluster", members.addresses.getFirst(), members.addresses, null);
      LogFolder folder = new LogFolder(settings, new MemberFile(settings));
      folder.reconcile(Place.START, LedgerMembers.NONE);
      Path segment = members.segments(0).getFirst();
      Path term = segment.resolveSibling("raft-meta");
      Path member = members.folder(0).resolve("member");
      for (Path file : List.of(segment, term, member, segment.getParent())) {
        for (String calls : List.of("%%stat,access", "openat", "read,getdents64")) {
          try (var _ = Strace.inject(calls, "error=EIO", List.of(file))) {
            assertThatThrownBy(
                    () -> folder.reconcile(Place.START, LedgerMembers.NONE),
                    "%s of %s",
                    calls,
                    file)
                .isInstanceOfAny(IOException.class, UncheckedIOException.class);
          }
          assertThat(members.segments(0)).containsExactly(segment);
        }
      }

      members.start(0);
      members.awaitAgreement();
    }
  }

  @Test
  void aDamagedFileIsKeptUntilTheMemberHasCaughtUp() throws IOException {
    try (Members members = Members.started(root, 3)) {
      members.stopAll();
      Path segment = members.segments(0).getFirst();
      Path aside = segment.getParent().resolveSibling("set-aside");
      Files.writeString(segment, "not a log");

      members.start(0);
      members.await("the file to be set aside", () -> !Folders.list(aside).isEmpty());
      assertThat(aside.resolve(Folders.list(aside).getFirst())).hasContent("not a log");

      members.startAll();
      members.awaitAgreement();
      members.await("its deletion", () -> Folders.list(aside).isEmpty());
    }
  }

  @Test
  void anEntryThatIsSentAgainIsNotAcknowledgedBeforeItsFsync() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int follower = members.follower();
      int leader = members.leader();
      members.stop(leader);
      members.stop(3 - leader - follower);
      OpenLog log = members.node(follower).consensus.log();
      RaftMessageFilter gate =
          FieldSupport.extraction().fieldValue("gate", RaftMessageFilter.class, log);
      AppendEntriesRequestProto append = appendAfter(log, "member-" + (leader + 1));
      CompletableFuture<?> again;
      try (var _ = Strace.inject("fdatasync", "delay_enter=4s", logFiles(members, follower))) {
        var _ = gate.append(append);
        again = gate.append(append);

        assertThatThrownBy(() -> again.get(1, TimeUnit.SECONDS))
            .isInstanceOf(TimeoutException.class);
      }
      again.join();
      assertThat(log.durable().index()).isEqualTo(append.getEntries(0).getIndex());
    }
  }

  /** Other tests can make the real disk slow for every member, and the lead then rightly stays. */
  static final class InMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      Path memory = Path.of("/dev/shm");
      return memory.toFile().getUsableSpace() > 32L << 30
          ? Files.createTempDirectory(memory, "winnow")
          : Files.createTempDirectory("winnow");
    }
  }

  @Test
  void aLeaderWithASlowDiskHandsOver(@TempDir(factory = InMemory.class) Path folder)
      throws IOException {
    try (Members members = Members.started(folder, 3)) {
      int slow = members.leader();
      try (var _ = Strace.inject("fdatasync", "delay_enter=450ms", logFiles(members, slow))) {
        assertThat(leaderAfterSomeCommits(members, List.of(slow))).isNotEqualTo(slow);
      }
      members.awaitAgreement();
    }
  }

  /** The slow follower has as new a log as the others, and comes first in the list of members. */
  @Test
  void theLeadPassesOverAFollowerThatIsSlowToo(@TempDir(factory = InMemory.class) Path folder)
      throws IOException {
    try (Members members = Members.started(folder, 5)) {
      int first = members.leader();
      List<Integer> slow = List.of(first, first == 0 ? 1 : 0);
      List<Path> files = slow.stream().flatMap(it -> logFiles(members, it).stream()).toList();
      try (var _ = Strace.inject("fdatasync", "delay_enter=450ms", files)) {
        assertThat(leaderAfterSomeCommits(members, slow)).isNotIn(slow);
      }
      members.awaitAgreement();
    }
  }

  /** Ratis forgets an append after 3 s, and sends more. */
  @Test
  void aFollowerWhoseDiskHangsTakesInNoMoreThanItsBound() throws IOException {
    int mostEntries = (int) (Intake.MOST_UNSAVED_BYTES / EntryChunks.MAX_BYTES) + 4;
    try (Members members = Members.started(root, 3)) {
      int slow = members.follower();
      OpenLog log = members.node(slow).consensus.log();
      long saved = log.durable().index();
      long[] mostUnsaved = {0};
      List<Path> files = List.of(members.segments(slow).getLast());
      try (var _ = Strace.inject("fdatasync", "delay_enter=10s", files)) {
        for (int i = 0; i < 3 * mostEntries; i++) {
          members.commit(ByteBuffer.allocate(EntryChunks.MAX_BYTES).putInt(i).array());
        }
        members.await(
            "the fsync to end",
            () -> {
              long taken = log.last().index();
              long flushed = log.durable().index();
              mostUnsaved[0] = Math.max(mostUnsaved[0], taken - flushed);
              return flushed > saved;
            });
      }

      assertThat(mostUnsaved[0]).isLessThanOrEqualTo(mostEntries);
      members.awaitAgreement();
    }
  }

  /** Ratis waits only 3 s for its writer, which must not outlive the log that it writes. */
  @Test
  void aLogThatIsClosedWhileAnFsyncHangsOpensAgainWhole() throws IOException {
    try (Members members = Members.started(root, 3)) {
      int slow = members.follower();
      try (var _ = Strace.inject("fdatasync", "delay_enter=8s", logFiles(members, slow))) {
        members.commit("while it hangs");
        members.await("the fsync to begin", DiskTroubleTest::aLogIsBeingSynced);

        members.stop(slow);

        assertThat(aLogIsBeingSynced()).isFalse();
      }
      members.start(slow);
      members.commit("afterwards");
      members.awaitAgreement();
    }
  }

  private static boolean aLogIsBeingSynced() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getName().contains("SegmentedRaftLogWorker"))
        .flatMap(thread -> Arrays.stream(thread.getValue()))
        .anyMatch(frame -> frame.getMethodName().equals("force"));
  }

  /** Stops early if a member that is not slow leads. */
  private static int leaderAfterSomeCommits(Members members, List<Integer> slow) {
    int leader = members.leader();
    for (int i = 0; i < 40 && slow.contains(leader); i++) {
      members.commit("entry " + i);
      leader = members.leader();
    }
    return leader;
  }

  /** All that a short log may have. A new term starts a new file, and so does an age of 10 s. */
  private static List<Path> logFiles(Members members, int member) {
    Path any = members.segments(member).getLast();
    return IntStream.range(0, 100)
        .mapToObj(i -> any.resolveSibling("log_inprogress_" + i))
        .toList();
  }

  private static AppendEntriesRequestProto appendAfter(OpenLog log, String leader) {
    var self = log.division().getMemberId();
    long term = log.term() + 10;
    return AppendEntriesRequestProto.newBuilder()
        .setServerRequest(
            RaftRpcRequestProto.newBuilder()
                .setRequestorId(RaftPeerId.valueOf(leader).toByteString())
                .setReplyId(self.getPeerId().toByteString())
                .setRaftGroupId(
                    RaftGroupIdProto.newBuilder().setId(self.getGroupId().toByteString())))
        .setLeaderTerm(term)
        .setPreviousLog(Terms.termIndex(log.last()).toProto())
        .addEntries(
            LogEntryProto.newBuilder()
                .setTerm(term)
                .setIndex(log.last().index() + 1)
                .setStateMachineLogEntry(
                    StateMachineLogEntryProto.newBuilder().setLogData(EntryChunks.own())))
        .build();
  }
}
