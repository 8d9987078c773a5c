package winnow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongFunction;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.testkit.Time;

/**
 * Keeps replacing the documents of a few folders, the first ones most often, and remembers what the
 * root reached after each commit that was acknowledged.
 */
final class ModelledLoad implements AutoCloseable {
  record Content(List<Long> refs, ByteString body) {}

  private static final int FOLDERS = 8;
  private static final int DOCUMENTS = 4;

  final NavigableMap<Long, Map<Long, Content>> states = new ConcurrentSkipListMap<>();

  private final WinnowClient client;
  private final Random random = new Random(1);
  private final Map<Long, Content> model = new HashMap<>();
  private final List<Long> folders = new ArrayList<>();
  private final CompletableFuture<?> running;
  private volatile boolean stopped;

  ModelledLoad(WinnowClient client) {
    this.client = client;
    long tid =
        client.update(
            tx -> {
              folders.clear();
              while (folders.size() < FOLDERS) {
                folders.add(tx.create(List.of(), ByteString.EMPTY));
              }
              tx.write(0, folders, ByteString.EMPTY);
            });
    model.put(0L, new Content(folders, ByteString.EMPTY));
    folders.forEach(id -> model.put(id, new Content(List.of(), ByteString.EMPTY)));
    states.put(tid, Map.copyOf(model));
    running = CompletableFuture.runAsync(this::run, Thread::startVirtualThread);
  }

  /** Asserts that the root reaches exactly what it did after that commit. */
  void assertIsAt(long tid, LongFunction<Content> database) {
    Map<Long, Content> reached = new HashMap<>();
    for (var left = new ArrayDeque<>(List.of(0L)); !left.isEmpty(); ) {
      long id = left.remove();
      reached.put(id, database.apply(id));
      left.addAll(reached.get(id).refs());
    }
    assertThat(reached).as("TID %d", tid).isEqualTo(states.get(tid));
  }

  void assertIsAt(long tid, WinnowClient database) {
    assertIsAt(
        tid, id -> new Content(database.read(id).getRefsList(), database.read(id).getData()));
  }

  @Override
  public void close() {
    stopped = true;
    running.join();
  }

  private void run() {
    while (!stopped) {
      long folder = folders.get(random.nextInt(1 + random.nextInt(FOLDERS)));
      // An attempt whose outcome is unknown is overwritten by the next.
      while (!replaceADocumentIn(folder)) {
        Time.sleep(Duration.ofMillis(50));
      }
    }
  }

  private boolean replaceADocumentIn(long folder) {
    byte[] bytes = new byte[random.nextInt(2_000)];
    random.nextBytes(bytes);
    ByteString body = ByteString.copyFrom(bytes);
    List<Long> before = model.get(folder).refs();
    List<Long> kept = before.subList(before.size() / DOCUMENTS, before.size());
    List<Long> after = new ArrayList<>();
    long tid;
    try {
      tid =
          client.update(
              tx -> {
                after.clear();
                after.addAll(kept);
                after.add(tx.create(List.of(), body));
                tx.write(folder, after, ByteString.EMPTY);
              });
    } catch (WinnowException _) {
      return false;
    }
    before.stream().filter(id -> !kept.contains(id)).forEach(model::remove);
    model.put(folder, new Content(after, ByteString.EMPTY));
    model.put(after.getLast(), new Content(List.of(), body));
    states.put(tid, Map.copyOf(model));
    return true;
  }
}
