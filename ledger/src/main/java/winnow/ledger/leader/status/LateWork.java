package winnow.ledger.leader.status;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import winnow.ledger.placement.NodeReports;
import winnow.ledger.state.LedgerState;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Waits;

/**
 * Which index partitions are late, and why. Nothing is swept before the judge has passed it, so a
 * judge that is behind is named in place of all the partitions that wait for it.
 */
final class LateWork {
  private final LedgerState state;
  private final NodeReports roster;
  private final Optional<String> judgeDelay;
  private final List<Integer> partitions;

  LateWork(LedgerState state, NodeReports roster, long noteworthyMs) {
    this.state = state;
    this.roster = roster;
    int count = state.topology().partitions();
    judgeDelay = reported(Ids.partition(Ids.ROOT, count), Waits::judgeDelay);
    long unjudgedMs = state.history().ageMs(state.judged().through(), state.clockMs());
    long excusedMs = judgeDelay.isEmpty() ? 0 : Math.max(0, unjudgedMs - state.clock().graceMs());
    partitions =
        IntStream.range(0, count)
            .filter(partition -> lateMs(partition) > excusedMs + noteworthyMs)
            .boxed()
            .toList();
  }

  /** Those that are later than the judge explains. */
  List<Integer> partitions() {
    return partitions;
  }

  /** In words: what delays the judge, and what keeps failing in one of the late partitions. */
  List<String> causes() {
    List<String> causes = new ArrayList<>();
    judgeDelay.ifPresent(
        why -> causes.add("the judge is behind, and later orphans wait for it, because " + why));
    partitions.stream()
        .flatMap(
            partition ->
                reported(partition, Waits::failure)
                    .map(why -> "work keeps failing in index partition #" + partition + ": " + why)
                    .stream())
        .findFirst()
        .ifPresent(causes::add);
    return causes;
  }

  private long lateMs(int partition) {
    return copiesOf(partition).stream()
        .mapToLong(progress -> state.clock().waitedMs(progress.settledMs()))
        .min()
        .orElse(0);
  }

  private Optional<String> reported(int partition, Function<Waits, String> text) {
    return copiesOf(partition).stream()
        .map(Heartbeat.Progress::waits)
        .map(text)
        .filter(it -> !it.isEmpty())
        .findFirst();
  }

  private List<Heartbeat.Progress> copiesOf(int partition) {
    return roster.serving(state.topology(), Role.COLLECTOR, partition);
  }
}
