package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.consensus.restart.RejoinTerms;
import winnow.model.LedgerMembers;
import winnow.runtime.Consensus.Place;

/** A candidate makes its term durable before it asks for votes. */
class RaftMessageFilterTest {
  private static final RequestVoteRequestProto CANDIDACY =
      RequestVoteRequestProto.newBuilder().setCandidateTerm(1).build();

  @TempDir Path root;
  private final List<String> events = new ArrayList<>();
  private RaftMessageFilter gate;

  @BeforeEach
  void open() throws IOException {
    String self = "127.0.0.1:1";
    var settings =
        new RatisConsensus.Settings(root.resolve("raft"), "c", self, List.of(self), null);
    LogFolder folder = new LogFolder(settings, new MemberFile(settings));
    folder.reconcile(Place.START, LedgerMembers.NONE);
    Events owner = Reflection.newProxy(Events.class, (_, event, _) -> events.add(event.getName()));
    RaftStateMachine delivery = new RaftStateMachine(Place.START, owner, folder, () -> true);
    gate =
        new RaftMessageFilter(
            () -> null, () -> new RejoinTerms(0, Place.START), () -> 0, delivery, folder, owner);
    gate.setRunning(true);
  }

  @Test
  void anElectionThatRatisInterruptsIsNoDiskFailure() throws IOException {
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(() -> gate.stand(CANDIDACY))
          .isInstanceOf(ClosedByInterruptException.class);
    } finally {
      Thread.interrupted();
    }

    gate.stand(CANDIDACY);
    assertThat(events).isEmpty();
  }

  @Test
  void aTermThatCannotBeMadeDurableIsOne() throws IOException {
    MoreFiles.deleteDirectoryContents(root);

    assertThatThrownBy(() -> gate.stand(CANDIDACY)).isInstanceOf(NoSuchFileException.class);
    assertThat(events).containsExactly("diskFailed");
  }
}
