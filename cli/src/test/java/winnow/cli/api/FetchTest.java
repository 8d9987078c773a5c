package winnow.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.v1.FetchRequest;
import winnow.v1.ReadReply;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

/** Reads at a known TID, through the Java client and JSON. */
@ExtendWith(SharedCluster.Resolver.class)
class FetchTest {
  private final SharedCluster cluster;

  FetchTest(SharedCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void aFetchBringsReferentsAsTheyWereAtItsTid() {
    WinnowClient client = cluster.client;
    long folder = cluster.publish();
    ReadReply first = client.read(ReadRequest.newBuilder().addIds(folder).build());
    StoredObject document = client.read(first.getObjects(0).getRefs(0));
    client.update(it -> it.write(document.getId(), List.of(), ByteString.copyFromUtf8("later")));
    FetchRequest.Builder request =
        FetchRequest.newBuilder()
            .addIds(folder)
            .setAt(first.getTid())
            .setHistory(first.getHistory());

    assertThat(client.fetch(request.build()).getObjectsList()).isEqualTo(first.getObjectsList());
    FetchRequest withReferents = request.setReferents(10).build();
    // A slow store's referents are left out.
    SharedCluster.await(
        "the document comes along",
        () ->
            client
                .fetch(withReferents)
                .getObjectsList()
                .equals(List.of(first.getObjects(0), document)));
    assertThat(client.fetch(request.addSkip(document.getId()).build()).getObjectsCount()).isOne();
  }

  @Test
  void jsonFetchesAndRefusesBadRequests() {
    ReadReply now = cluster.client.read(ReadRequest.getDefaultInstance());
    long tid = now.getTid();

    assertThat(fetch(tid, now.getHistory(), 0)).contains("PRESENT");
    assertThat(fetch(tid, "", 0)).contains("INVALID", "needs at and history");
    assertThat(fetch(tid, "1-1", 0)).contains("SNAPSHOT_TOO_OLD");
    assertThat(fetch(2 * tid, now.getHistory(), 0))
        .containsAnyOf("in the future", "SNAPSHOT_TOO_OLD");
    assertThat(fetch(tid, now.getHistory(), 10_001)).contains("TOO_LARGE");
  }

  private String fetch(long at, String history, int referents) {
    return cluster.post(
        "fetch",
        "{\"ids\":[0],\"at\":%d,\"history\":\"%s\",\"referents\":%d}"
            .formatted(at, history, referents));
  }
}
