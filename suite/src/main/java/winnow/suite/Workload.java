package winnow.suite;

import java.util.List;
import java.util.Map;

/** How a module's tests use the machine. See journal/tests-side-by-side.md. */
enum Workload {
  /** One thread that has no deadline, and takes the CPU that the others leave. */
  SIMULATED,

  /** Processes and threads on real clocks, which run as they do for a user. */
  REAL,

  /** Many short lives of nodes and commands, which would spend half their CPU on compiling. */
  SHORT_LIVED;

  private static final String QUICK_COMPILER = "-XX:TieredStopAtLevel=1";

  static Workload of(String module) {
    return switch (module) {
      case "cli", "server" -> SHORT_LIVED;
      case "platform", "consensus", "client", "backup", "testkit" -> REAL;
      default -> SIMULATED;
    };
  }

  /**
   * Linux may share the cores equally among sessions, whatever their threads' niceness, and each
   * node has a session of its own. So a fork with deadlines gets one too. The others stay in the
   * runner's, where together they weigh no more than one node.
   */
  List<String> launcher() {
    return this == SIMULATED ? List.of("nice", "-n", "19") : List.of("setsid");
  }

  List<String> flags() {
    return switch (this) {
      // The optimizing compiler waits ten times as long as usual, or it would take most of the CPU.
      case SIMULATED ->
          List.of(
              "-XX:ParallelGCThreads=2",
              "-XX:Tier4InvocationThreshold=50000",
              "-XX:Tier4MinInvocationThreshold=6000",
              "-XX:Tier4CompileThreshold=150000",
              "-XX:Tier4BackEdgeThreshold=400000");
      case REAL -> List.of();
      case SHORT_LIVED -> List.of(QUICK_COMPILER);
    };
  }

  /** Passes the flags on to the nodes, commands and builds that a fork starts. */
  void addTo(Map<String, String> environment) {
    if (this == SHORT_LIVED) {
      for (String variable : List.of("WINNOW_NODE_OPTS", "WINNOW_JAVA_OPTS", "MAVEN_OPTS")) {
        environment.merge(variable, QUICK_COMPILER, (given, flag) -> flag + " " + given);
      }
    }
  }
}
