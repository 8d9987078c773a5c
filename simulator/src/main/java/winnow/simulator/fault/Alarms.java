package winnow.simulator.fault;

import winnow.model.log.Notice;
import winnow.simulator.oracle.Oracle;
import winnow.simulator.oracle.Violation;

/** The system pauses itself when it finds its own state wrong. No fault here may cause that. */
public final class Alarms {
  static final String OPERATOR = "the operator's own pause";

  private Alarms() {}

  public static void forbid(Oracle oracle) {
    oracle.watch(
        entry -> {
          if (entry.record() instanceof Notice.Pause pause && !pause.reason().contains(OPERATOR)) {
            throw new Violation(Violation.Kind.FALSE_ALARM, pause.reason());
          }
        });
  }
}
