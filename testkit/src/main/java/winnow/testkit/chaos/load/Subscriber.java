package winnow.testkit.chaos.load;

import java.util.function.BooleanSupplier;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.Failure;

/**
 * Follows the change feed with the Java client. Each reply is recorded with where it must begin.
 */
record Subscriber(WinnowClient client, Recorder recorder) {
  /** It ends early if it is cut off, which the checker allows only a window behind. */
  void follow(long start, BooleanSupplier stopped) {
    long after = start;
    try (Subscription feed = client.subscribe(after)) {
      while (!stopped.getAsBoolean()) {
        var request = ChangesRequest.newBuilder().setAfter(after).build();
        long sent = recorder.now();
        try {
          ChangesReply reply = feed.next();
          recorder.call(Entry.Call.JAVA_CLIENT, sent, request, reply);
          after = reply.getTid();
        } catch (WinnowException e) {
          recorder.call(Entry.Call.JAVA_CLIENT, sent, request, e.failure());
          if (e.failure().getError() != Failure.Error.UNAVAILABLE) {
            return;
          }
        }
      }
    }
  }
}
