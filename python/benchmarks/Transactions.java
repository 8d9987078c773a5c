import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import winnow.client.Transaction;
import winnow.client.WinnowClient;

/** The Java workers of interfaces.py. Arguments: the URL, start and end in ms, and pairs of ids. */
final class Transactions {
  private Transactions() {}

  public static void main(String[] arguments) throws Exception {
    long start = Long.parseLong(arguments[1]);
    long end = Long.parseLong(arguments[2]);
    try (var client = WinnowClient.connect(List.of(arguments[0]), System.getenv("WINNOW_TOKEN"));
        var threads = Executors.newCachedThreadPool()) {
      List<Callable<Long>> workers = new ArrayList<>();
      for (int i = 3; i < arguments.length; i += 2) {
        var ids = List.of(Long.parseLong(arguments[i]), Long.parseLong(arguments[i + 1]));
        workers.add(
            () -> {
              long first = repeat(client, ids, 0, start);
              return repeat(client, ids, first, end) - first;
            });
      }
      var running = workers.stream().map(threads::submit).toList();
      Thread.sleep(Math.max(0, start - System.currentTimeMillis()));
      Duration before = cpu();
      long count = 0;
      for (var worker : running) {
        count += worker.get();
      }
      System.out.println(count + " " + cpu().minus(before).toMillis() / 1e3);
    }
  }

  private static long repeat(WinnowClient client, List<Long> ids, long done, long untilMs) {
    for (long count = done; ; count++) {
      if (System.currentTimeMillis() >= untilMs) {
        return count;
      }
      long expected = count;
      client.update(transaction -> work(transaction, ids, expected));
    }
  }

  private static void work(Transaction transaction, List<Long> ids, long count) {
    ByteString expected = body(count);
    if (!transaction.read(ids).stream().allMatch(it -> it.getData().equals(expected))) {
      throw new IllegalStateException("the objects " + ids + " do not hold " + count);
    }
    ByteString next = body(count + 1);
    transaction.write(ids.get(0), List.of(transaction.create(List.of(), next)), next);
    transaction.write(ids.get(1), List.of(), next);
  }

  private static ByteString body(long count) {
    return ByteString.copyFromUtf8("%200d".formatted(count));
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
