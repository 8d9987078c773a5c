package winnow.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.consensus.restart.Losses;
import winnow.model.Member;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Batch;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.replica.routing.RoutingCalls;
import winnow.replica.stream.StreamCalls;

/** The member whose log a forced recovery would keep has a cut in it that it has yet to apply. */
class UnappliedCutTest {
  @TempDir Path root;
  private long appliedImport;

  @Test
  void aStoreBelowTheCutIsNoReasonToGoOn() throws IOException {
    try (Members members = new Members(root, 1)) {
      Node source = members.start(0);
      members.commit(batch(20, new LedgerRecord.Cut(10, 10)));
      members.commit(batch(21, new Notice.Marker()));

      assertThat(strandedWithTheStoreAt(9, source, members.addresses.getFirst()))
          .containsExactly(0);
      assertThat(strandedWithTheStoreAt(10, source, members.addresses.getFirst())).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norIsAStoreThatWasAwayForAWholeImport(boolean applied) throws IOException {
    try (Members members = new Members(root, 1)) {
      Node source = members.start(0);
      var imported = new LedgerRecord.Placement(Topology.unplaced(19, 1).withAmbiguityBelow(10));
      appliedImport = applied ? 10 : 0;
      members.commit(batch(19, applied ? new Notice.Marker() : imported));
      members.commit(batch(20, new LedgerRecord.Cut(5, 5)));
      members.commit(batch(21, new Notice.Marker()));

      assertThat(strandedWithTheStoreAt(9, source, members.addresses.getFirst()))
          .containsExactly(0);
      assertThat(strandedWithTheStoreAt(10, source, members.addresses.getFirst())).isEmpty();
    }
  }

  private static byte[] batch(long tid, LogRecord record) {
    return new Batch(tid - 1, List.of(new Entry(tid, record))).encode();
  }

  /** The source also answers for its feed, and for the only store. */
  private List<Integer> strandedWithTheStoreAt(long tid, Node source, String address) {
    var store = new Topology.Node(new Member("", Role.STORE, address, ""), true, false);
    var topology =
        new Topology(1, 1, 1, List.of(store), List.of(new int[] {0}), List.of())
            .withAmbiguityBelow(appliedImport);
    var stranded = new CompletableFuture<List<Integer>>();
    source.loop.execute(
        () ->
            source.loop.spawn(
                () -> {
                  var bindings =
                      List.of(
                          source.network.serve(RoutingCalls.AwaitTopology.class, _ -> topology),
                          source.network.serve(
                              RoutingCalls.Locate.class,
                              0,
                              _ -> new RoutingCalls.Location(new Position(tid, 0))),
                          source.network.serve(
                              StreamCalls.Pull.class,
                              new StreamCalls.Pull(Role.STORE, 0, true, new int[0], List.of())
                                  .partition(),
                              _ -> new StreamCalls.Records(21, 21, 0, false, List.of())));
                  List<Integer> found = Losses.survey(source.network, address).stores().stranded();
                  bindings.forEach(binding -> binding.close());
                  stranded.complete(found);
                }));
    return stranded
        .applyToEither(source.failure.thenApply(UnappliedCutTest::fail), it -> it)
        .join();
  }

  private static List<Integer> fail(Throwable cause) {
    throw new AssertionError(cause);
  }
}
