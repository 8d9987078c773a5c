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

  @Test
  void aFullStandbyTakesItsPrimarysCommitsButLeavesAQuarterOfTheReserve() {
    DiskRoom room = new DiskRoom();
    room.observe(List.of(store(Heartbeat.Space.FULL, 8 << 20)), Topology.unplaced(1, 1), 1, 1);

    assertThat(room.objectionToReplaying(writing(100))).isEmpty();
    assertThat(room.objectionToReplaying(writing(3 << 20))).isPresent();
  }

  private static Commit writing(int bytes) {
    return new Commit(
        new RequestKey(0, 0, 0), List.of(Write.creating(1, new long[0], new byte[bytes])));
  }

  private static Heartbeat store(Heartbeat.Space space, long freeBytes) {
    return new Heartbeat(
        new Member("store", Role.STORE, "store", ""),
        1,
        1,
        false,
        space,
        freeBytes,
        List.of(new Heartbeat.Progress(0, true, 1, 1, 0, 0)),
        List.of(new Heartbeat.Counter(Heartbeat.DISK_RESERVE_BYTES, 10 << 20)));
  }

  private static void assertEightEditsLeaveNoRoom(long loggedBytes) {
    DiskRoom room = new DiskRoom();
    Heartbeat store = store(Heartbeat.Space.AMPLE, 100 << 20);

    room.observe(List.of(store), Topology.unplaced(1, 1), 1, 1);
    assertThat(room.admitPart(1)).isEmpty();

    for (long list = 1; list <= 8; list++) {
      Write edit = Write.editing(list, new long[] {9}, new long[0], new byte[0]);
      room.reserve(new Commit(new RequestKey(list, list, 0), List.of(edit)), loggedBytes);
    }

    assertThat(room.admitPart(1)).isPresent();
  }
}
