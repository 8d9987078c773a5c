package winnow.simulator.story.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import winnow.gateway.Refusal;
import winnow.gateway.rescue.RescueCheck;
import winnow.model.Role;
import winnow.model.message.Api;
import winnow.model.message.Order;
import winnow.runtime.Unavailable;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;

/** What the stories of an operator's undo and relink share. */
public abstract class RescueStories {
  protected final Story story;

  protected RescueStories() {
    this(new Story());
  }

  protected RescueStories(Story story) {
    this.story = story;
  }

  protected final Order.Ticket ticket() {
    return story.ask(story.client::newTicket);
  }

  protected final Api.Undone undo(long tid, boolean linksOnly) {
    return story.ask(story.client.undo(ticket(), tid, linksOnly));
  }

  protected final RescueCheck.Verdict check(Function<RescueCheck, RescueCheck.Verdict> question) {
    return story.ask(() -> story.client.checkRescue(question));
  }

  protected final Life.Version newest(long id) {
    return story.oracle.graph().get(id).newest();
  }

  protected final boolean isOnDisk(Life.Version version) {
    byte[] start = Arrays.copyOf(version.body(), 16);
    return story.fleet.nodes(Role.STORE).stream()
        .map(store -> store.machine().disk())
        .anyMatch(
            disk ->
                disk.files("").stream()
                    .anyMatch(path -> Bytes.indexOf(disk.inspect(path), start) >= 0));
  }

  protected final void stopCollectors() {
    story.fleet.nodes(Role.COLLECTOR).forEach(node -> node.machine().crash());
  }

  protected final long detachWhoseUndoFindsNoRoom(long[] folder) {
    story.order(new Order.SetGrace(20_000));
    story.commit(400_000, draft -> draft.write(folder[0]));
    story.world.runFor(10_000);
    leaveFree(600_000);
    long tid = story.unlink(folder[0], folder[1]);
    Supplier<Api.Undone> call = story.client.undo(ticket(), tid, false);
    assertThatThrownBy(() -> story.rest.within("an answer", call)).hasMessageContaining("is full");
    return tid;
  }

  protected final void assertItWaitsForRoom(long[] folder, long tid) {
    story.world.runFor(60_000);
    assertThat(story.present(folder[1])).as("the orphan").isNotEmpty();
    assertThat(story.status().windowStopped()).contains("is full");

    story.fleet.nodes(Role.STORE).forEach(store -> store.machine().disk().relent());
    assertThat(undo(tid, false).written()).containsExactly(folder[0]);
  }

  protected final void keep(long... ids) {
    story.ask(
        () ->
            story.client.unjudged(
                database -> {
                  database.keep(ids);
                  return true;
                }));
  }

  protected final void leaveFree(long bytes) {
    for (Node store : story.fleet.nodes(Role.STORE)) {
      store.machine().disk().setTotalBytes(20 << 20);
      store.machine().disk().fill(bytes);
    }
    story.world.runFor(2_000);
  }

  /** Sends the call once, and does not wait for its answer. */
  protected final void meanwhile(Supplier<?> call) {
    story
        .client
        .loop()
        .spawn(
            () -> {
              try {
                var _ = call.get();
              } catch (Refusal | Unavailable _) {
                // The oracle has judged the answer.
              }
            });
  }

  protected static Refusal refusal(Runnable call, Refusal.Code code) {
    Refusal refusal = catchThrowableOfType(Refusal.class, call::run);
    assertThat(refusal).as("a refusal").isNotNull();
    assertThat(refusal.code()).as(refusal.getMessage()).isEqualTo(code);
    return refusal;
  }
}
