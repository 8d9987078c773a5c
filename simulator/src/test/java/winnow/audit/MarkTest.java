package winnow.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import winnow.model.IdSet;
import winnow.model.Member;
import winnow.model.Role;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.world.World;

class MarkTest {
  /** A node may refuse a request from this size on. */
  private static final int LARGE_BYTES = 256 << 10;

  @Test
  void aWideLevelOfHashedIdsGoesInRequestsThatNoStoreRefuses() {
    IdSet level = IdSet.of(new Random(1).longs(200_000, 1, 1L << 61).toArray());
    IdSet received = new IdSet();
    World world = new World(1);
    Host host = world.host("store");
    Loop serving = host.newLoop("store");
    world.call(
        serving,
        () ->
            host.network(serving)
                .serve(
                    Calls.Mark.class,
                    0,
                    request -> {
                      received.addAll(request.referenced());
                      var found = new Calls.Frontier(0, request.step() == 0 ? level : new IdSet());
                      return new Calls.Marked(
                          1, 0, new IdSet(), new IdSet(), List.of(found), new long[0], false);
                    }));
    List<Integer> sizes = new ArrayList<>();
    world.wires().watch(message -> sizes.add(message.reply() == null ? message.bytes() : 0));

    Host auditor = world.host("auditor");
    Loop loop = auditor.newLoop("audit");
    Member store = new Member("store", Role.STORE, "store", "");
    world.call(
        loop,
        () -> {
          Witness witness = new Witness(auditor.network(loop), store, 0, 20_000);
          return new Mark(
                  loop, new Calls.Run(1, 1, 0, 1), List.of(List.of(witness)), AuditTuning.STANDARD)
              .from(IdSet.of(0));
        });

    assertThat(received.toArray()).isEqualTo(level.toArray());
    assertThat(sizes).allMatch(bytes -> bytes < LARGE_BYTES);
  }
}
