package winnow.ledger.leader.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Commit;
import winnow.model.log.RequestKey;
import winnow.model.log.Write;
import winnow.model.message.Api;
import winnow.model.message.Heartbeat;
import winnow.store.objects.ListEdits;

class DiskRoomTest {
  @Test
  void roomIsKeptForEveryInheritedEditOfTheWidestLists() {
    assertEightEditsLeaveNoRoom(ListEdits.mostDiskBytes(Api.MAX_REFS));
  }

  @Test
  void soItIsIfTheirWidthsCouldNotBeLogged() {
    assertEightEditsLeaveNoRoom(0);
  }

  private static void assertEightEditsLeaveNoRoom(long loggedBytes) {
    DiskRoom room = new DiskRoom();
    var store =
        new Heartbeat(
            new Member("store", Role.STORE, "store", ""),
            1,
            1,
            false,
            Heartbeat.Space.AMPLE,
            100 << 20,
            List.of(new Heartbeat.Progress(0, true, 1, 1, 0, 0)),
            List.of(new Heartbeat.Counter(Heartbeat.DISK_RESERVE_BYTES, 10 << 20)));
    room.observe(List.of(store), Topology.unplaced(1, 1), 1, 1);
    assertThat(room.admitPart(1)).isEmpty();

    for (long list = 1; list <= 8; list++) {
      Write edit = Write.editing(list, new long[] {9}, new long[0], new byte[0]);
      room.reserve(new Commit(new RequestKey(list, list, 0), List.of(edit)), loggedBytes);
    }

    assertThat(room.admitPart(1)).isPresent();
  }
}
