package winnow.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.gateway.Refusal;
import winnow.model.HistoryId;
import winnow.model.message.Api;
import winnow.model.message.RequestIds;
import winnow.v1.CommitRequest;
import winnow.v1.Edit;
import winnow.v1.Failure;
import winnow.v1.Write;

/** The Java client dates its requests, and says no more of their outcome than it knows. */
class ClientOutcomesTest {
  private static final CommitRequest WRITE =
      CommitRequest.newBuilder().addWrites(Write.newBuilder().setId(7)).build();
  private static final CommitRequest EDIT =
      CommitRequest.newBuilder().addEdits(Edit.newBuilder().setId(7).addDrop(8)).build();

  private final TestGateway gateway = new TestGateway();
  private final List<Api.Transaction> commits = gateway.database.commits;
  private volatile String token = TestGateway.APPLICATION;
  private final WinnowClient client =
      WinnowClient.builder(List.of(gateway.url()), () -> token).connect();

  @AfterEach
  void stop() {
    client.close();
    gateway.close();
  }

  @Test
  void aRequestNamesTheNewestTidUnlessItBringsOne() {
    long newest = client.commit(WRITE.toBuilder().setRequestId("named").build());

    for (CommitRequest request : List.of(EDIT, WRITE)) {
      long tid = client.commit(request);
      assertThat(commits.getLast().after()).isBetween(newest, tid - 1);
    }
    client.commit(EDIT.toBuilder().setAfter(1).build());
    assertThat(commits.getLast().after()).isEqualTo(1);
  }

  @Test
  void aForbiddenRepeatLeavesTheOutcomeOpenAndAnotherClientRepeatsItWithItsDate()
      throws InterruptedException {
    gateway.database.commitsAreRefused = true;
    var undecided = client.commitAsync(EDIT);
    Polling.await("the first attempt", () -> !commits.isEmpty());
    token = TestGateway.MONITORING;

    var failure = (WinnowException) catchThrowable(undecided::join).getCause();

    assertThat(failure.error()).isEqualTo(Failure.Error.UNAVAILABLE);
    assertThat(failure.requestId()).isEqualTo(commits.getFirst().requestId());
    gateway.database.commitsAreRefused = false;
    try (WinnowClient other = gateway.client()) {
      other.commit(EDIT.toBuilder().setRequestId(failure.requestId()).build());
    }
    assertThat(RequestIds.dateOf(commits.getLast())).isEqualTo(commits.getFirst().after());
  }

  @Test
  void aForgottenOutcomeIsOpenAndIsNotAskedForAgain() {
    String id = client.newDatedRequestId();
    gateway.database.refusal = new Refusal(Refusal.Code.FORGOTTEN, "too old");

    var failure =
        catchThrowableOfType(
            WinnowException.class, () -> client.commit(WRITE.toBuilder().setRequestId(id).build()));

    assertThat(failure.error()).isEqualTo(Failure.Error.UNAVAILABLE);
    assertThat(failure.isForgotten()).isTrue();
    assertThat(failure.requestId()).isEqualTo(id);
  }

  @Test
  void noEditIsSentToAGatewayThatWouldIgnoreIt() {
    gateway.database.namedAs = HistoryId.NONE;

    for (CommitRequest edit :
        List.of(EDIT, EDIT.toBuilder().setRequestId("own").setAfter(1).build())) {
      assertThat(catchThrowable(() -> client.commit(edit)))
          .hasMessageContaining("older than 0.3.0");
      assertThat(catchThrowable(client.commitAsync(edit)::join))
          .hasMessageContaining("older than 0.3.0");
    }
    assertThat(commits).isEmpty();
  }

  @Test
  void aLargeDocumentIsLinkedIntoManyFoldersByEdits() {
    client.update(
        it -> {
          it.read(0);
          for (long folder = 1; folder <= 3; folder++) {
            it.link(folder, it.create(List.of(), ByteString.copyFrom(new byte[300_000])));
          }
        });

    assertThat(commits.getLast().edits()).hasSize(3);
  }
}
