import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.Scanner;
import winnow.client.PreparedTransaction;
import winnow.client.Transaction;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.Failure;

/** Takes each step that its input names with the Java client, and prints how it ended. */
final class Steps {
  private final WinnowClient client;
  private final long id;
  private volatile PreparedTransaction<Boolean> prepared;

  private Steps(String url, String token, long id) {
    client =
        WinnowClient.builder(List.of(url), token).attemptTimeout(Duration.ofSeconds(6)).connect();
    this.id = id;
  }

  public static void main(String[] arguments) {
    Steps steps = null;
    for (Scanner input = new Scanner(System.in); input.hasNext(); ) {
      String step = input.next();
      switch (step) {
        case "connect" -> steps = new Steps(input.next(), arguments[0], input.nextLong());
        case "close" -> steps.client.close();
        default -> steps.begin(step, input.nextLong());
      }
    }
  }

  private void begin(String step, long number) {
    new Thread(() -> System.out.println(endingOf(step, number))).start();
  }

  private String endingOf(String step, long number) {
    try {
      switch (step) {
        case "commit" -> client.transact(this::append);
        case "prepare" -> prepared = client.prepare(Duration.ofMinutes(5), this::append);
        case "finish" -> prepared.finish();
        case "abort" -> prepared.abort();
        case "undo" -> client.operator().undo(number);
        case "relink" -> client.operator().relink(0, id);
        case "commit-link" -> client.transact(it -> link(it, number));
        case "prepare-link" -> client.prepare(Duration.ofMinutes(5), it -> link(it, number));
        case "relink-link" -> client.operator().relink(number, id);
        case "read" -> client.read(id);
        default -> throw new IllegalArgumentException(step);
      }
      return "done";
    } catch (WinnowException e) {
      return e.error() == Failure.Error.UNAVAILABLE ? "open " + e.requestId() : "refused";
    }
  }

  private boolean link(Transaction transaction, long referent) {
    transaction.write(id, List.of(referent), transaction.read(id).getData());
    return true;
  }

  private boolean append(Transaction transaction) {
    ByteString body = transaction.read(id).getData();
    transaction.write(id, List.of(), body.concat(ByteString.copyFromUtf8("+")));
    return true;
  }
}
