package winnow.testkit.bench;

import java.util.List;
import winnow.testkit.measure.Phase;

/**
 * What the nodes do anyway. The lowest rate among the calm phases is taken as the usual one, since
 * a young JVM uses more CPU, and subtracting that would flatter the work that is measured.
 */
record Baseline(List<Phase> calm) {
  /** How much more the counter grew in the phase than it usually does in that time. */
  double extra(Phase phase, String counter) {
    double usual =
        calm.stream().mapToDouble(other -> other.total(counter) / other.seconds()).min().orElse(0);
    return phase.total(counter) - usual * phase.seconds();
  }
}
