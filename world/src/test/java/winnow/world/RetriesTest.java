package winnow.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import winnow.model.message.Request;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Retries;
import winnow.runtime.Unavailable;

class RetriesTest {
  private static final Retries RETRIES =
      new Retries(3, attempt -> attempt * 1_000L, attempt -> attempt * 100L);

  private record Ping() implements Request<Request.Done> {}

  private record Attempt(long atMs, long timeoutMs) {}

  private final World world = new World(1);
  private final Loop loop = world.host("caller").newLoop("main");
  private final List<Attempt> attempts = new ArrayList<>();

  @Test
  void theFirstAnswerEndsTheAttempts() {
    assertThat(askPeerThatRefuses(1)).isEqualTo(new Request.Done());
    assertThat(attempts).hasSize(2);
  }

  @Test
  void eachAttemptHasItsOwnTimeoutAndPauseAndTheLastFailureIsThrown() {
    assertThatThrownBy(() -> askPeerThatRefuses(9)).hasMessage("refusal 3");

    assertThat(attempts).extracting(Attempt::timeoutMs).containsExactly(1_000L, 2_000L, 3_000L);
    assertThat(attempts.get(1).atMs() - attempts.get(0).atMs()).isBetween(95L, 110L);
    assertThat(attempts.get(2).atMs() - attempts.get(1).atMs()).isBetween(195L, 210L);
  }

  private Request.Done askPeerThatRefuses(int times) {
    Network network =
        new Network() {
          @Override
          @SuppressWarnings("unchecked") // It is only ever sent a Ping.
          public <R> Promise<R> call(String address, Request<R> request, long timeoutMillis) {
            attempts.add(new Attempt(loop.millis(), timeoutMillis));
            Promise<R> reply = new Promise<>();
            if (attempts.size() <= times) {
              reply.fail(new Unavailable("refusal " + attempts.size()));
            } else {
              reply.complete((R) new Request.Done());
            }
            return reply;
          }

          @Override
          public <Q extends Request<R>, R> Binding serve(
              Class<Q> type, int partition, Function<Q, R> handler) {
            throw new UnsupportedOperationException();
          }
        };
    return world.call(loop, () -> RETRIES.ask(network, "peer", new Ping()));
  }
}
