package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.server.api.ScriptedDatabase.withLateErasure;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import winnow.gateway.Refusal;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.message.Heartbeat;
import winnow.model.message.Status;
import winnow.server.api.calls.StatusReplies;
import winnow.v1.StatusReply;

class MonitoringTest {
  @AutoClose private final TestGateway gateway = new TestGateway();

  @Test
  void aGatewayWithoutALedgerIsAliveButNotReady() {
    assertThat(gateway.send("GET", "/readyz", null, "").status()).isEqualTo(200);

    gateway.database.refusal = new Refusal(Refusal.Code.UNAVAILABLE, "no leader");

    assertThat(gateway.send("GET", "/healthz", null, "").status()).isEqualTo(200);
    assertThat(gateway.send("GET", "/readyz", null, "").status()).isEqualTo(503);
    assertThat(gateway.get("/metrics").text())
        .contains("winnow_ledger_reachable 0.0")
        .doesNotContain("winnow_healthy");
  }

  @Test
  void aGatewayWithoutAStoreIsNotReady() {
    gateway.database.storesAreDown = true;

    assertThat(gateway.send("GET", "/readyz", null, "").status()).isEqualTo(503);
  }

  @Test
  void metricsNeedATokenAndCoverTheClusterAndTheGateway() {
    assertThat(gateway.send("GET", "/metrics", null, "").status()).isEqualTo(401);
    gateway.post("/v1/read", "{");

    assertThat(gateway.get("/metrics").text().lines())
        .contains(
            "winnow_commits_total 3.0",
            "winnow_node_serving{node=\"store-1\",role=\"store\"} 3.0",
            "winnow_gateway_call_seconds_count{call=\"read\"} 1",
            "winnow_gateway_refusals_total{error=\"INVALID\"} 1.0");
  }

  @Test
  void theVerdictOnThePromiseNamesWhatStandsInItsWay() {
    var hold = List.of(new Status.Hold("backup", 1, 1, false));
    var sweep = List.of(Status.Sweep.awaitingApproval(1, 9, 1, 0));

    assertThat(verdict(900, true, "", List.of(), List.of())).endsWith("is being kept.");
    assertThat(verdict(900, false, "", List.of(), List.of()))
        .startsWith("true")
        .contains("at risk: the cluster is not healthy");
    assertThat(verdict(90_000, true, "", List.of(), List.of())).contains("at risk", "90 s");
    assertThat(verdict(600_000, true, "", List.of(), List.of()))
        .startsWith("false")
        .contains("NOT");
    assertThat(verdict(0, true, "why", List.of(), List.of()))
        .startsWith("false")
        .contains("paused");
    assertThat(verdict(0, true, "", hold, List.of())).startsWith("false").contains("hold");
    assertThat(verdict(0, true, "", List.of(), sweep)).startsWith("false").contains("approval");
  }

  @Test
  void versionsThatAQuestionKeepsSuspendThePromiseAndOtherLateErasureBreaksIt() {
    List<Status.Sweep> question = List.of(Status.Sweep.awaitingApproval(5, 900, 0, 0));

    assertThat(summary(withLateErasure(600_000, question, 1, 0)))
        .contains("suspended for a sweep that awaits approval");
    assertThat(summary(withLateErasure(600_000, question, 0, 0))).contains("NOT being kept");
    assertThat(summary(withLateErasure(600_000, List.of(), 1, 0)))
        .contains("suspended for replaced versions");
  }

  @Test
  void keptVersionsHideNoOtherLateErasure() {
    List<Status.Sweep> question = List.of(Status.Sweep.awaitingApproval(5, 900, 0, 0));

    assertThat(summary(withLateErasure(900_000, question, 1, 600_000))).contains("NOT being kept");
    assertThat(summary(withLateErasure(90_000, List.of(), 1, 0))).contains("at risk", "90 s");
  }

  @Test
  void versionsThatWaitForALateJudgeSuspendNothing() {
    assertThat(summary(withLateErasure(601_000, List.of(), 1, 0, 598_000)))
        .contains("NOT being kept");
  }

  @Test
  void collectorsOfTwoReleasesDoNotKeepThePromise() {
    Status.Node[] collectors =
        IntStream.of(6, 7)
            .mapToObj(
                version ->
                    new Status.Node(
                        new Member("collector-" + version, Role.COLLECTOR, "a:" + version, ""),
                        true,
                        false,
                        4,
                        4,
                        1 << 20,
                        List.of(new Heartbeat.Counter(Heartbeat.NEWEST_CLUSTER_VERSION, version)),
                        new int[0]))
            .toArray(Status.Node[]::new);

    StatusReply mixed =
        StatusReplies.of(
            ScriptedDatabase.status(0, true, "", false, "", List.of(), List.of(), collectors));

    assertThat(mixed.getPromiseKept()).isFalse();
    assertThat(mixed.getSummary()).contains("until all collectors run one release");
  }

  private static String summary(Status status) {
    return StatusReplies.of(status).getSummary();
  }

  @Test
  void windowsThatEndTenMinutesLateSuspendThePromise() {
    StatusReply late = StatusReplies.of(ScriptedDatabase.withLateWindows(600_000));

    assertThat(late.getPromiseKept()).isFalse();
    assertThat(late.getSummary()).contains("suspended: windows end 600 s late");
    assertThat(StatusReplies.of(ScriptedDatabase.withLateWindows(90_000)).getSummary())
        .contains("at risk: windows end 90 s late");
  }

  @Test
  void aNewIndexSuspendsThePromise() {
    StatusReply status =
        StatusReplies.of(ScriptedDatabase.status(0, true, "", true, "", List.of(), List.of()));

    assertThat(status.getPromiseKept()).isFalse();
    assertThat(status.getSummary()).contains("suspended", "new index");
  }

  @Test
  void anAuditsFindingPutsThePromiseAtRiskAndOutranksLag() {
    gateway.database.status =
        ScriptedDatabase.status(90_000, false, "", false, "1 missed orphan", List.of(), List.of());

    assertThat(gateway.get("/v1/status").text())
        .contains("is at risk: the last audit found a fault.", "1 missed orphan");
    assertThat(gateway.get("/metrics").text().lines()).contains("winnow_audit_findings 1.0");
  }

  private static String verdict(
      long lagMs,
      boolean healthy,
      String pause,
      List<Status.Hold> holds,
      List<Status.Sweep> sweeps) {
    StatusReply status =
        StatusReplies.of(ScriptedDatabase.status(lagMs, healthy, pause, holds, sweeps));
    return status.getPromiseKept() + " " + status.getSummary();
  }
}
