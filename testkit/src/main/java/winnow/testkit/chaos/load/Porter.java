package winnow.testkit.chaos.load;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import winnow.v1.Write;

/**
 * Makes commits of exactly the largest size, and reads some of each back. In turn they have the
 * most writes, one huge body, and objects with the most references. Each orphans the one before.
 */
final class Porter {
  private static final int MOST_BYTES = 32 << 20;
  private static final int MOST_WRITES = 100_000;
  private static final int MOST_REFS = 1_000_000;
  private static final int HUBS = 3;

  private final List<Client> clients;
  private final long folderId;
  private int turn;

  /** Each client sends each shape. */
  Porter(List<Client> clients, long folderId) {
    this.clients = clients;
    this.folderId = folderId;
  }

  void step() {
    int shape = turn % 3;
    Client client = clients.get((turn + turn++ / 3) % clients.size());
    client.work(() -> carry(client, shape));
  }

  private void carry(Client client, int shape) {
    int parts = List.of(MOST_WRITES - 2, 0, 1000).get(shape);
    long top = client.allocate(1 + parts);
    List<Write> writes = new ArrayList<>();
    writes.add(client.rewrite(client.read(List.of(folderId)).getFirst(), List.of(top)));
    for (int i = 1; i <= parts; i++) {
      int refs = shape == 2 && i <= HUBS ? MOST_REFS : 0;
      List<Long> targets = client.random.longs(refs, top, top + parts).boxed().toList();
      writes.add(sized(client, top + i, targets, 300));
    }
    List<Long> below = LongStream.rangeClosed(top + 1, top + parts).boxed().toList();
    int used =
        writes.stream().mapToInt(write -> write.getData().size() + 8 * write.getRefsCount()).sum();
    writes.add(sized(client, top, below, MOST_BYTES - used - 8 * parts));
    client.commit(writes);
    client.read(LongStream.rangeClosed(top, top + Math.min(parts, 5000)).boxed().toList());
  }

  private static Write sized(Client client, long id, List<Long> refs, int bytes) {
    byte[] body = new byte[bytes];
    client.random.nextBytes(body);
    return Write.newBuilder().setId(id).addAllRefs(refs).setData(ByteString.copyFrom(body)).build();
  }
}
