package winnow.testkit.bench;

import java.util.List;
import java.util.function.ToLongFunction;
import winnow.testkit.measure.Phase;

/**
 * What the nodes do anyway. The lowest rate among the calm phases is taken as the usual one, since
 * a young JVM uses more CPU, and subtracting that would flatter the work that is measured.
 */
record Baseline(List<Phase> calm) {
  /** How much more the counter grew in the phase than it usually does in that time. */
  double extra(Phase phase, String counter) {
    return extra(phase, it -> it.total(counter));
  }

  /** The same on the nodes of one role. */
  double extra(Phase phase, String counter, String role) {
    return extra(phase, it -> it.counted(counter).getOrDefault(role, 0L));
  }

  private double extra(Phase phase, ToLongFunction<Phase> growth) {
    double usual =
        calm.stream().mapToDouble(it -> growth.applyAsLong(it) / it.seconds()).min().orElse(0);
    return growth.applyAsLong(phase) - usual * phase.seconds();
  }
}
