package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import winnow.model.message.Request;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Unavailable;

class WorldTest {
  record Pong(long value) {}

  record Ping(long value) implements Request<Pong> {}

  private final World world = new World(1);
  private final Loop client = world.host("client").newLoop("main");
  private final List<Long> heard = new ArrayList<>();

  @Test
  void aRequestIsAnsweredInVirtualTime() {
    startServer();
    world.run(client, () -> client.sleep(60_000));

    assertThat(ping(7)).isEqualTo(new Pong(8));
    assertThat(world.millis()).isBetween(60_000L, 60_010L);
  }

  @Test
  void aOneWayCutLosesOnlyTheReply() {
    startServer();
    world.wires().cut("server", "client");

    assertThatThrownBy(() -> ping(7)).isInstanceOf(Unavailable.class);
    assertThat(heard).containsExactly(7L);
  }

  @Test
  void aPausedServerHearsOldRequestsWhenItWakes() {
    startServer();
    world.machine("server").pause();
    assertThatThrownBy(() -> ping(7)).isInstanceOf(Unavailable.class);
    assertThat(heard).isEmpty();

    world.machine("server").resume();
    world.runFor(1);
    assertThat(heard).containsExactly(7L);
  }

  @Test
  void aCrashedServerIsSilentUntilItStartsAgain() {
    startServer();
    world.machine("server").crash();
    assertThatThrownBy(() -> ping(7)).isInstanceOf(Unavailable.class);

    startServer();
    assertThat(ping(8)).isEqualTo(new Pong(9));
  }

  @Test
  void aStormLosesRepeatsAndReorders() {
    startServer();
    world.wires().setWeather(Weather.STORMY);
    Network network = world.host("client").network(client);
    client.execute(
        () -> LongStream.range(0, 500).forEach(n -> network.call("server", new Ping(n), 100)));
    world.runFor(5_000);

    assertThat(new HashSet<>(heard)).hasSizeLessThan(500).hasSizeLessThan(heard.size());
    assertThat(heard).isNotEqualTo(heard.stream().sorted().toList());
  }

  @Test
  void whatATaskThrowsFailsTheRun() {
    client.spawn(
        () -> {
          throw new IllegalStateException("broken");
        });

    assertThatThrownBy(() -> world.runFor(1)).hasMessage("broken");
  }

  private void startServer() {
    Host server = world.host("server");
    server
        .network(server.newLoop("main"))
        .serve(
            Ping.class,
            ping -> {
              heard.add(ping.value());
              return new Pong(ping.value() + 1);
            });
  }

  private Pong ping(long value) {
    Network network = world.host("client").network(client);
    return world.call(client, () -> network.call("server", new Ping(value), 100).await());
  }
}
