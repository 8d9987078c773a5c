package winnow.ledger.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.model.Member;
import winnow.model.Role;

class ReplicaAssignmentTest {
  @ParameterizedTest
  @CsvSource({"3, 64", "16, 64", "64, 256", "64, 1024"})
  void sweepingAndWitnessingAreBothShared(int nodes, int count) {
    List<ReplicaAssignment.Holder> holders =
        IntStream.range(0, nodes)
            .mapToObj(i -> new Member("node-" + i, Role.COLLECTOR, "host-" + i, "rack-" + i % 8))
            .map(
                member ->
                    new ReplicaAssignment.Holder(
                        member, true, false, Room.UNKNOWN, new HashSet<>()))
            .toList();
    List<List<ReplicaAssignment.Holder>> partitions =
        Stream.<List<ReplicaAssignment.Holder>>generate(ArrayList::new).limit(count).toList();

    new ReplicaAssignment(
            holders, partitions, new long[partitions.size()], (_, _) -> true, (_, _) -> true)
        .found();

    for (int place = 0; place < 2; place++) {
      Multiset<ReplicaAssignment.Holder> duties = HashMultiset.create();
      for (List<ReplicaAssignment.Holder> copies : partitions) {
        duties.add(copies.get(place));
      }
      assertThat(holders).extracting(duties::count).allMatch(n -> n <= count / nodes + 1);
    }
  }
}
