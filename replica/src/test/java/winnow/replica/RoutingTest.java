package winnow.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import winnow.model.Member;
import winnow.model.Role;
import winnow.runtime.Unavailable;
import winnow.world.World;

class RoutingTest {
  private final Scene scene = new Scene(3);
  private final World world = scene.world;
  private final List<String> askedOf = new ArrayList<>();

  RoutingTest() {
    world
        .wires()
        .watch(
            message -> {
              boolean counted =
                  message.request() instanceof ScriptedLedger.Knock
                      || message.request() instanceof Notebook.Read
                      || message.request() instanceof Notebook.Glance;
              if (counted && message.from().equals("client")) {
                askedOf.add(message.to());
              }
            });
  }

  @Test
  void aCallFollowsTheLeadWhenTheLeaderDies() {
    world.machine("ledger-0").kill();
    world.after(1_000, () -> scene.ledger.elect("ledger-2"));

    assertThat(knock(0, 1_200).name()).isEqualTo("ledger-2");
  }

  @Test
  void aCallFollowsTheLeadWhenTheLeaderFreezes() {
    world.machine("ledger-0").pause();
    world.after(1_000, () -> scene.ledger.elect("ledger-2"));

    assertThat(knock(0, 1_200).name()).isEqualTo("ledger-2");
    assertThat(askedOf).containsExactly("ledger-0", "ledger-2");
  }

  @Test
  void aSlowCallToAHealthyLeaderIsSentOnce() {
    knock(4_000, 5_000);

    assertThat(askedOf).containsExactly("ledger-0");
  }

  @Test
  void withNoLeaderTheErrorSaysWhoWasAsked() {
    world.machine("ledger-0").kill();

    assertThatThrownBy(() -> knock(0, 500))
        .isInstanceOf(Unavailable.class)
        .hasMessageContaining("ledger-0");
  }

  @Test
  void aVisitorDoesNotJoin() {
    read(0);

    assertThat(scene.ledger.heartbeatOf("store-0")).isNotNull();
    assertThat(scene.ledger.heartbeatOf("")).isNull();
  }

  @Test
  void aReadWaitsForThePartitionToBePlaced() {
    scene.place(_ -> new int[0]);
    world.runFor(100);
    world.after(1_000, () -> scene.place(_ -> new int[] {0, 1, 2}));

    assertThat(read(0)).isEqualTo(scene.expected(0));
  }

  @Test
  void readsSpreadOverTheCopies() {
    for (int i = 0; i < 300; i++) {
      read(0);
    }

    for (String store : scene.stores) {
      assertThat(Collections.frequency(askedOf, store)).isBetween(70, 130);
    }
  }

  @Test
  void aSlowCallToAHealthyCopyIsSentOnce() {
    read(2_000);

    assertThat(askedOf).hasSize(1);
  }

  @Test
  void aFrozenCopyDelaysOneReadAndIsUsedAgainOnceItWakes() {
    world.machine("store-1").pause();
    for (int i = 0; i < 300; i++) {
      read(0);
      world.runFor(10);
    }
    assertThat(askedOf).containsOnlyOnce("store-1");

    world.machine("store-1").resume();
    for (int i = 0; i < 300; i++) {
      read(0);
      world.runFor(10);
    }
    assertThat(Collections.frequency(askedOf, "store-1")).isGreaterThan(40);
  }

  @Test
  void aCopyThatCannotReachTheLogIsPassedOver() {
    world.wires().partition(List.of("store-1"), ScriptedLedger.MEMBERS);
    for (int i = 0; i < 100; i++) {
      scene.write(1);
      assertThat(read(0)).isEqualTo(scene.expected(0));
      world.runFor(10);
    }

    assertThat(Collections.frequency(askedOf, "store-1")).isLessThanOrEqualTo(2);
  }

  @Test
  void aBriefCallThatIsLateGoesToASecondCopyButOnlyOneInTenMay() {
    for (int i = 0; i < 100; i++) {
      glance(0);
    }
    askedOf.clear();

    glance(100);
    assertThat(askedOf).hasSize(2).doesNotHaveDuplicates();

    for (int i = 1; i < 100; i++) {
      glance(100);
    }
    assertThat(askedOf).hasSizeLessThanOrEqualTo(100 + 200 / 10);
  }

  private void glance(long pauseMs) {
    world.call(
        scene.client, () -> scene.cluster.askCopy(Role.STORE, new Notebook.Glance(0, pauseMs)));
  }

  private Member knock(long pauseMs, long timeoutMs) {
    return world.call(
        scene.client, () -> scene.cluster.askLedger(new ScriptedLedger.Knock(pauseMs), timeoutMs));
  }

  private Notebook.Contents read(long pauseMs) {
    Notebook.Read read = new Notebook.Read(0, scene.ledger.position(), pauseMs);
    return world.call(scene.client, () -> scene.cluster.askCopy(Role.STORE, read));
  }
}
