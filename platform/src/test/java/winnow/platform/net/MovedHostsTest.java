package winnow.platform.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import winnow.platform.Hosts;
import winnow.runtime.Promise;

class MovedHostsTest extends Calls {
  @Test
  void aNameIsFollowedAlthoughAnotherNodeAnswersAtItsOldAddress() {
    Address old = Hosts.freeAddress();
    Hosts.Node successor = hosts.start(old);
    successor.run(() -> successor.network().serve(Echo.class, _ -> new Echoed(new byte[0])));
    echoing(hosts.start(new Address("127.0.0.2", old.port())));
    Hosts.Node caller = hosts.start();
    String name = "moved.test:" + old.port();
    TestNames.ADDRESSES.put("moved.test", old.host());
    assertThat(echo(caller, name, "hello")).isEmpty();

    TestNames.ADDRESSES.put("moved.test", "127.0.0.2");

    caller.run(
        () -> {
          for (int tries = 0; tries < 300 && !isEchoed(caller, name); tries++) {
            caller.loop().sleep(100);
          }
        });
    assertThat(echo(caller, name, "hello")).isEqualTo("hello");
  }

  @Test
  void aNameServerThatFailsCutsNoConnection() throws IOException, InterruptedException {
    Hosts.Node caller =
        hosts.start(
            new Transport.Settings(Hosts.freeAddress(), hosts.secret, Optional.empty(), 500));
    try (Middlebox box = new Middlebox(echoing(hosts.start()).address())) {
      String name = "lost.test:" + Address.parse(box.address()).port();
      TestNames.ADDRESSES.put("lost.test", "127.0.0.1");
      assertThat(echo(caller, name, "before")).isEqualTo("before");

      TestNames.ADDRESSES.remove("lost.test");
      assertThat(TestNames.FAILED_LOOK_UPS.tryAcquire(2, 50, TimeUnit.SECONDS)).isTrue();

      assertThat(echo(caller, name, "after")).isEqualTo("after");
      assertThat(box.connections()).isEqualTo(1);
    }
  }

  private static boolean isEchoed(Hosts.Node caller, String name) {
    Promise<Echoed> reply = send(caller, name, new byte[1]);
    return reply.doneWithin(PATIENT_MS) && reply.succeeded() && reply.await().bytes().length == 1;
  }
}
