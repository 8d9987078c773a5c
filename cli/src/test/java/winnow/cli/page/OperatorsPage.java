package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.testkit.TestCluster;

/**
 * Gives each test a cluster, and so a trash, of its own, with the operator signed in to its page.
 */
abstract class OperatorsPage {
  @AutoClose
  final TestCluster cluster =
      TestCluster.throwaway(
          Path.of(System.getProperty("java.io.tmpdir")),
          TestCluster.smallest().grace(Duration.ofMinutes(30)));

  final WinnowClient client = cluster.client();
  @AutoClose Browser page;

  @BeforeEach
  void signIn() {
    page = new Browser(cluster.access().gateways().getFirst());
    page.type("token", cluster.access().token());
  }

  void ask(String action, long commit) {
    page.click("#trash [name=%s][value='%d']".formatted(action, commit));
  }

  void confirm(String outcome) {
    page.click("#confirm");
    awaitDialog(outcome);
    assertThat(page.textOf("effects")).contains(outcome);
  }

  /** Tries again, as an operator would, for as long as the outcome is not known. */
  void awaitDialog(String... outcomes) {
    SharedCluster.await(
        "the page says one of " + List.of(outcomes),
        () -> {
          page.driver.executeScript(
              "const it = document.getElementById('confirm'); if (it.textContent === 'Try again') it.click()");
          return Stream.of(outcomes).anyMatch(page.textOf("dialog")::contains);
        });
  }

  /** Links a new folder, which with its documents is so many objects of 1 KiB. */
  long folder(long parent, int objects) {
    ByteString body = ByteString.copyFrom(new byte[1024]);
    return client
        .transact(
            transaction -> {
              List<Long> documents =
                  Stream.generate(() -> transaction.create(List.of(), body))
                      .limit(objects - 1)
                      .toList();
              long folder = transaction.create(documents, body);
              transaction.link(parent, folder);
              return folder;
            })
        .value();
  }

  long detach(long parent, long child) {
    return client.update(transaction -> transaction.unlink(parent, child));
  }
}
