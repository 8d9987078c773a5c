package winnow.testkit.chaos.load;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import winnow.v1.CommitRequest;
import winnow.v1.OperatorGrpc;
import winnow.v1.RelinkRequest;
import winnow.v1.StoredObject;

/**
 * An operator who re-links orphans as their window ends. That call has no request id, so each is
 * made once, under a parent of its own that stays reachable: whenever it takes effect, a read will
 * show it.
 */
record Rescuer(Client client, long folderId) {
  void step() {
    long parent = client.allocate(3);
    long orphan = parent + 1;
    StoredObject folder = client.read(List.of(folderId)).getFirst();
    if (client.commit(
        List.of(
            client.rewrite(folder, List.of(parent)),
            client.write(parent, 0, folder.getRefsList()),
            client.write(orphan, 0, List.of(orphan + 1)),
            client.write(orphan + 1, 0, List.of())))) {
      client.atWindowsEnd(() -> relink(orphan, client.read(List.of(parent)).getFirst()));
    }
  }

  private void relink(long orphan, StoredObject parent) {
    List<Long> refs = Stream.concat(parent.getRefsList().stream(), Stream.of(orphan)).toList();
    CommitRequest promised =
        CommitRequest.newBuilder()
            .setRequestId("relink/" + orphan)
            .addWrites(client.rewrite(parent, refs).toBuilder().setData(parent.getData()))
            .build();
    client
        .shared
        .wire()
        .attemptAs(
            promised,
            OperatorGrpc.getRelinkMethod(),
            RelinkRequest.newBuilder().setId(orphan).setUnder(parent.getId()).build(),
            Duration.ofSeconds(2));
    client.read(List.of(parent.getId(), orphan, orphan + 1));
  }
}
