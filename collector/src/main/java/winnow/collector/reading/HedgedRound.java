package winnow.collector.reading;

import java.util.ArrayList;
import java.util.List;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.runtime.Promise;

/**
 * Requests to many partitions, of which the caller needs every reply before it can go on. Among
 * many nodes one is always pausing, so those that lag far behind the rest go to a second copy too.
 * They must leave no state in a copy.
 */
public final class HedgedRound<R> {
  private static final long LEAST_PATIENCE_MS = 20;

  /** The rest lag once no reply has come for that, plus this part of the median's time. */
  private static final int MEDIAN_PARTS = 4;

  private record Call<R>(Request<R> request, String first, Promise<R> answer) {}

  private final Replica replica;
  private final IndexClient copies;
  private final Viewpoint view;
  private final List<Call<R>> calls = new ArrayList<>();
  private final Promise<Boolean> halfAnswered = new Promise<>();
  private int untilHalf;
  private long lastReplyMs;

  private HedgedRound(Replica replica, IndexClient copies, Viewpoint view, int size) {
    this.replica = replica;
    this.copies = copies;
    this.view = view;
    untilHalf = Math.ceilDiv(size, 2);
  }

  /** In a fiber. The replies are in the requests' order. */
  public static <R> List<R> ask(
      Replica replica, IndexClient copies, Viewpoint view, List<Request<R>> requests) {
    var round = new HedgedRound<R>(replica, copies, view, requests.size());
    requests.forEach(round::send);
    if (requests.size() > 1) {
      round.hedgeLaggards();
    }
    return Promise.awaitAll(round.calls.stream().map(Call::answer).toList());
  }

  private void send(Request<R> request) {
    var call = new Call<>(request, copies.choose(request.partition()), copies.ask(request, view));
    calls.add(call);
    call.answer()
        .whenDone(
            () -> {
              lastReplyMs = replica.loop().millis();
              if (--untilHalf == 0) {
                halfAnswered.complete(true);
              }
            });
  }

  private void hedgeLaggards() {
    long beganMs = replica.loop().millis();
    halfAnswered.await();
    long patienceMs = LEAST_PATIENCE_MS + (replica.loop().millis() - beganMs) / MEDIAN_PARTS;
    for (Call<R> call : calls) {
      for (long leftMs;
          !call.answer().isDone()
              && (leftMs = lastReplyMs + patienceMs - replica.loop().millis()) > 0; ) {
        call.answer().doneWithin(leftMs);
      }
      if (!call.answer().isDone()) {
        hedge(call);
      }
    }
  }

  private void hedge(Call<R> call) {
    replica.cluster().topology().copies(Role.COLLECTOR, call.request().partition()).stream()
        .filter(Topology.Node::up)
        .map(node -> node.member().address())
        .filter(address -> !address.equals(call.first()))
        .findFirst()
        .ifPresent(address -> askToo(address, call));
  }

  private void askToo(String address, Call<R> call) {
    replica.counters().get("hedged_calls").increment();
    copies.noteAsked(call.request().partition(), address);
    Promise<R> reply = copies.ask(address, call.request(), view);
    reply.whenDone(
        () -> {
          if (reply.succeeded()) {
            call.answer().complete(reply.await());
          }
        });
  }
}
