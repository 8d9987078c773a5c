package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import winnow.client.WinnowClient;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Write;

/** The Java client tells the ledger how old a request with edits is. */
class EditDatesTest {
  private static final CommitRequest WRITE =
      CommitRequest.newBuilder().addWrites(Write.newBuilder().setId(7)).build();
  private static final CommitRequest EDIT =
      CommitRequest.newBuilder().addEdits(Edit.newBuilder().setId(7).addDrop(8)).build();

  private final TestGateway gateway = new TestGateway();
  private final WinnowClient client =
      WinnowClient.connect(List.of(gateway.url()), TestGateway.APPLICATION);

  @AfterEach
  void stop() {
    client.close();
    gateway.close();
  }

  @Test
  void anEditNamesTheNewestTidUnlessItBringsOne() {
    long newest = client.commit(WRITE);

    assertThat(afterOf(EDIT)).isEqualTo(newest);
    assertThat(afterOf(EDIT.toBuilder().setAfter(1).build())).isEqualTo(1);
    assertThat(afterOf(WRITE)).isZero();
  }

  @Test
  void anApplicationsRepeatKeepsTheTidOfItsFirstAttempt() throws InterruptedException {
    long newest = client.commit(WRITE);
    CommitRequest named = EDIT.toBuilder().setRequestId("named").build();
    gateway.database.commitsAreRefused = true;
    var undecided = client.commitAsync(named);
    while (gateway.database.commits.stream().noneMatch(it -> it.requestId().equals("named"))) {
      Thread.sleep(10);
    }
    undecided.cancel(false);
    gateway.database.commitsAreRefused = false;
    while (afterOf(EDIT) == newest) {
      Thread.sleep(100);
    }

    assertThat(afterOf(named)).isEqualTo(newest);
  }

  private long afterOf(CommitRequest request) {
    String id = request.getRequestId().isEmpty() ? client.newRequestId() : request.getRequestId();
    client.commit(request.toBuilder().setRequestId(id).build());
    return gateway.database.commits.stream()
        .filter(it -> it.requestId().equals(id))
        .toList()
        .getLast()
        .after();
  }
}
