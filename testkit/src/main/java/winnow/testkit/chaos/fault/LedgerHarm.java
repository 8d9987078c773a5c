package winnow.testkit.chaos.fault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import winnow.model.Role;
import winnow.testkit.Time;
import winnow.v1.StatusReply;

/** The faults that concern which members the ledger has. */
record LedgerHarm(Stage stage) {
  private static final int MOST_MEMBERS = 5;

  /** A change takes about so long, so a kill may strike any step of it. */
  private static final int CHANGE_MS = 1_500;

  /** As many members as may die do, and one of the others is stopped and started. */
  void restartInBareMajority() {
    List<String> members = new ArrayList<>(stage.all(Role.LEDGER));
    Collections.shuffle(members, stage.random);
    List<String> restarted = List.of(members.getLast());
    List<String> dead = members.subList(0, members.size() / 2);
    stage.begin(dead + ", then " + restarted);
    stage.whileOff(
        dead,
        () -> {
          stage.awaitCommits();
          ProcessHandle process = stage.process(restarted.getFirst()).orElseThrow();
          process.destroy();
          process.onExit().join();
          stage.start(restarted);
          stage.awaitCommits();
        });
  }

  /**
   * The ledger shrinks to one member, grows to five, and ends with three, or five if it had five.
   */
  void resize() {
    int atEnd = Math.max(3, stage.all(Role.LEDGER).size());
    stage.begin(stage.all(Role.LEDGER));
    shrinkTo(1);
    while (stage.all(Role.LEDGER).size() < MOST_MEMBERS) {
      String address = stage.startLedgerNode();
      stage.awaitHealth();
      stage.operator().addLedgerMember(address);
      killAndFinish("added " + address);
    }
    shrinkTo(atEnd);
  }

  private void shrinkTo(int members) {
    while (stage.all(Role.LEDGER).size() > members) {
      String name = stage.any(Role.LEDGER);
      stage
          .operator()
          .removeLedgerMember(nodeNamed(name, stage.awaitStatus(_ -> true)).getAddress());
      killAndFinish("removed " + name);
      stage.awaitStatus(status -> !nodeNamed(name, status).getUp());
      stage.operator().forgetNode(name);
    }
  }

  private void killAndFinish(String change) {
    List<String> victim =
        List.of(stage.random.nextBoolean() ? stage.leader() : stage.any(Role.LEDGER));
    Time.sleep(Duration.ofMillis(stage.random.nextInt(CHANGE_MS)));
    stage.kill(victim);
    stage.start(victim);
    stage.report(change + " while " + victim.getFirst() + " was killed");
    StatusReply done =
        stage.awaitStatus(status -> status.getWantedLedgersCount() == 0 && status.getHealthy());
    stage.followMembers(done.getLedgersList());
    stage.awaitHealth();
  }

  private static StatusReply.Node nodeNamed(String name, StatusReply status) {
    return status.getNodesList().stream()
        .filter(node -> node.getName().equals(name))
        .findAny()
        .orElseThrow();
  }
}
