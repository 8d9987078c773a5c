package winnow.testkit.chaos.load;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import winnow.testkit.Parallel;
import winnow.testkit.Time;

/** Keeps a very large subtree ready, to be dropped when asked. */
final class Bursts {
  private final Client client;
  private final Archivist archivist;
  private CompletableFuture<Void> built;

  Bursts(Client client, long folderId, int objects) {
    this.client = client;
    this.archivist = new Archivist(client, folderId, objects);
    this.built = Parallel.start(this::build);
  }

  void awaitBuilt() {
    Parallel.join(built);
  }

  /** Returns as the subtree's window ends. */
  void drop() {
    awaitBuilt();
    client.work(archivist::drop);
    Time.sleep(client.shared.window());
    built =
        Parallel.start(
            () -> {
              Time.sleep(Duration.ofMillis(client.random.nextInt(3000)));
              if (client.chance(25)) {
                client.work(archivist::linkLeaf);
              }
              Time.sleep(client.shared.beat().multipliedBy(3));
              build();
            });
  }

  /** For a long window: starts on the next subtree at once, so that several wait together. */
  void dropAndGoOn() {
    awaitBuilt();
    client.work(archivist::drop);
    built = Parallel.start(this::build);
  }

  private void build() {
    client.work(archivist::build);
  }
}
