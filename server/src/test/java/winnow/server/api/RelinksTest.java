package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import winnow.gateway.Rescues;
import winnow.model.message.Api;
import winnow.model.message.Order;

class RelinksTest {
  private static final long PARENT = 60;
  private static final long CHILD = 70;

  @AutoClose private final ScriptedDatabase database = new ScriptedDatabase();
  private final Order.Ticket ticket = database.newTicket();

  @BeforeEach
  void createTheChild() {
    var put = new Api.Put(CHILD, 0, new long[0], new byte[0]);
    database.commit(new Api.Transaction("create", List.of(put), List.of()));
    database.commits.clear();
  }

  @Test
  void anAttemptThatItsTwinOvertakesGivesTheTwinsTid() {
    saveParent();
    AtomicLong twin = new AtomicLong();
    database.beforeRead =
        () -> {
          database.beforeRead = () -> {};
          twin.set(link());
          saveParent(CHILD);
        };

    long tid = link();

    assertThat(tid).isEqualTo(twin.get());
  }

  @Test
  void aReferenceThatIsThereAlreadyGivesTheParentsVersion() {
    long version = saveParent(CHILD);

    assertThat(link()).isEqualTo(version);
    assertThat(database.commits).hasSize(1);
  }

  @Test
  void aCallWithNoTicketThatIsRunAgainGivesItsOwnTid() {
    saveParent();
    Rescues call = new Rescues(database);
    long made = call.relink(Optional.empty(), new long[] {CHILD}, PARENT, List.of());
    saveParent();

    assertThat(call.relink(Optional.empty(), new long[] {CHILD}, PARENT, List.of()))
        .isEqualTo(made);
  }

  private long link() {
    return new Rescues(database).relink(Optional.of(ticket), new long[] {CHILD}, PARENT, List.of());
  }

  private long saveParent(long... refs) {
    var put = new Api.Put(PARENT, 0, refs, new byte[0]);
    return database.commit(new Api.Transaction("save", List.of(put), List.of()));
  }
}
