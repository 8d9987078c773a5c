package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.restart.KnownMembers;
import winnow.consensus.restart.Seat;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Loop;
import winnow.runtime.Network;

/** Saves terms as Ratis's election and its answers to peers do, in a member that never stands. */
class VoteFileTest {
  @TempDir Path root;
  private OpenLog log;

  @BeforeEach
  void open() throws IOException {
    List<String> members = Members.freeAddresses(root, 3);
    String self = members.getFirst();
    var settings = new RatisConsensus.Settings(root.resolve("raft"), "c", self, members, null);
    LogFolder folder = new LogFolder(settings, new MemberFile(settings));
    folder.reconcile(Place.START, LedgerMembers.NONE);
    Events owner = Reflection.newProxy(Events.class, (_, _, _) -> null);
    var known =
        new KnownMembers(
            settings.self(),
            settings.members(),
            () -> new Seat(1, settings.members().size()),
            () -> LedgerMembers.NONE);
    var calls =
        new DirectCalls(
            Reflection.newProxy(Loop.class, (_, _, _) -> null),
            Reflection.newProxy(Network.class, (_, _, _) -> null),
            new LongAdder());
    log = new OpenLog(settings, known, folder, Place.START, () -> null, () -> 0, owner, calls);
  }

  @AfterEach
  void close() throws IOException {
    log.close();
  }

  @Test
  void twoThreadsSaveAtOnceAndTheNewestTermStands() throws Exception {
    List<Callable<RaftStorageMetadata>> saves =
        LongStream.rangeClosed(1, 200)
            .<Callable<RaftStorageMetadata>>mapToObj(term -> () -> save(term, "member-1"))
            .toList();

    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      for (Future<RaftStorageMetadata> save : threads.invokeAll(saves)) {
        save.get();
      }
    }

    assertThat(log.division().getRaftLog().loadMetadata().getTerm()).isEqualTo(200);
  }

  @Test
  void aCandidacyThatWasOvertakenUndoesNoVote() throws IOException {
    assertThat(save(5, "").getTerm()).isEqualTo(5);
    RaftStorageMetadata vote = save(5, "member-2");
    assertThat(vote.getVotedFor()).hasToString("member-2");

    assertThat(save(5, "member-1")).isEqualTo(vote);
    assertThat(save(4, "member-1")).isEqualTo(vote);
    assertThat(save(6, "member-1").getVotedFor()).hasToString("member-1");
  }

  /** Returns what is saved afterwards. */
  private RaftStorageMetadata save(long term, String votedFor) throws IOException {
    var raftLog = log.division().getRaftLog();
    raftLog.persistMetadata(RaftStorageMetadata.valueOf(term, RaftPeerId.valueOf(votedFor)));
    return raftLog.loadMetadata();
  }
}
