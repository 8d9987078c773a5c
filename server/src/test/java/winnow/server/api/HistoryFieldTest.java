package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.client.ObjectCache;
import winnow.client.Subscription;
import winnow.client.WinnowClient;
import winnow.model.HistoryId;
import winnow.model.message.Order;

/** Replies name their history, and it gets back to the database with the TID. */
class HistoryFieldTest {
  private static final HistoryId NAMED = ScriptedDatabase.HISTORY;

  private final TestGateway gateway = new TestGateway();

  /** The calls are counted, so a slow one must not be repeated. */
  private final WinnowClient client =
      WinnowClient.builder(List.of(gateway.url()), TestGateway.OPERATOR)
          .attemptTimeout(Duration.ofMinutes(1))
          .connect();

  @AfterEach
  void stop() {
    client.close();
    gateway.close();
  }

  @Test
  void repliesHaveIt() {
    assertThat(client.status().getHistory()).isEqualTo(NAMED.text());
    for (String call : List.of("read", "changes", "commit")) {
      assertThat(gateway.post("/v1/" + call, "{}").text()).contains("\"" + NAMED.text() + "\"");
    }
  }

  @Test
  void aTransactionSendsItBack() {
    client.update(transaction -> List.of(1L, 2L).forEach(transaction::read));

    assertThat(gateway.database.histories).containsExactly(HistoryId.NONE, NAMED);
  }

  @Test
  void aStreamGoesOnInTheHistoryOfItsLastReply() {
    try (Subscription feed = client.subscribe(5, "7-8")) {
      feed.next();
      feed.next();
    }

    assertThat(gateway.database.histories.stream().limit(2))
        .containsExactly(new HistoryId(7, 8), NAMED);
  }

  @Test
  void aCacheNamesItsSnapshot() {
    gateway.database.changesTakeMs = 100;
    try (ObjectCache cache = client.cache(1 << 20)) {
      assertThat(cache.read(List.of(1L)).getHistory()).isEqualTo(NAMED.text());
    }
  }

  @Test
  void aHoldTakesIt() {
    gateway.post("/v1/add-hold", "{'name': 'x', 'lifetimeMs': 9, 'from': 5, 'history': '1-2'}");

    assertThat(gateway.database.orders).containsExactly(new Order.Hold("x", 9, 5, false, NAMED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "-", "0-0", "1--2", "1-2-3", "1-zzzzzzzzzzzzzz", " 1-2"})
  void otherTextIsInvalid(String text) {
    for (String call : List.of("read", "versions", "changes", "add-hold")) {
      assertThat(gateway.post("/v1/" + call, "{'history': '" + text + "'}").text())
          .contains("INVALID", "history must be");
    }
  }
}
