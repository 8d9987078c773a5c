package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.v1.Check;
import winnow.v1.CommitRequest;
import winnow.v1.ReadRequest;
import winnow.v1.ReferrersRequest;
import winnow.v1.Write;

/** Real nodes refuse what is one past each limit in docs/reference/limits.md, and say which. */
@ExtendWith(SharedCluster.Resolver.class)
class StatedLimitsTest {
  private final WinnowClient client;

  StatedLimitsTest(SharedCluster cluster) {
    client = cluster.client;
  }

  @Test
  void ofAQuestion() {
    long mebibyte = client.transact(edit -> edit.create(List.of(), zeros(1 << 20))).value();
    client.update(edit -> edit.link(0, mebibyte));

    assertTooLarge("1000001 ids", () -> client.allocate(1_000_001));
    assertTooLarge("10001 ids", () -> read(10_001, 0));
    assertTooLarge("over 128 MiB", () -> read(129, mebibyte));
    assertTooLarge(
        "100001 referrers",
        () -> client.referrers(ReferrersRequest.newBuilder().setLimit(100_001).build()));

    assertThat(read(10_000, 0)).isEqualTo(10_000);
  }

  @Test
  void ofACommit() {
    Write empty = Write.newBuilder().setId(client.newId()).build();

    assertTooLarge("1001 characters", commit().addWrites(empty).setRequestId("x".repeat(1_001)));
    assertTooLarge("100001 writes", commit().addAllWrites(Collections.nCopies(100_001, empty)));
    assertTooLarge(
        "100001 checks",
        commit().addAllChecks(Collections.nCopies(100_001, Check.getDefaultInstance())));
    assertTooLarge(
        "1000001 references",
        commit().addWrites(empty.toBuilder().addAllRefs(Collections.nCopies(1_000_001, 0L))));
    assertTooLarge(
        "33554433 bytes",
        commit().addWrites(empty.toBuilder().addRefs(0).setData(zeros((32 << 20) - 7))));

    assertThat(client.commit(commit().addWrites(empty).setRequestId("x".repeat(1_000)).build()))
        .isPositive();
    client.update(edit -> edit.link(0, empty.getId()));
  }

  private int read(int times, long id) {
    return client
        .read(ReadRequest.newBuilder().addAllIds(Collections.nCopies(times, id)).build())
        .getObjectsCount();
  }

  private static CommitRequest.Builder commit() {
    return CommitRequest.newBuilder();
  }

  private static ByteString zeros(int bytes) {
    return ByteString.copyFrom(new byte[bytes]);
  }

  private void assertTooLarge(String cause, CommitRequest.Builder commit) {
    assertTooLarge(cause, () -> client.commit(commit.build()));
  }

  private static void assertTooLarge(String cause, ThrowingCallable call) {
    assertThatThrownBy(call).hasMessageStartingWith("TOO_LARGE").hasMessageContaining(cause);
  }
}
