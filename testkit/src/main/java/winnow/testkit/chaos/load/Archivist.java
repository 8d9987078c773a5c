package winnow.testkit.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * Now and then builds a large subtree over many commits, drops it whole, and may link one leaf
 * again as the window ends. Half of the subtrees have parent pointers, so that a leaf saves
 * everything.
 */
final class Archivist {
  private static final int BRANCHES = 20;

  private final Client client;
  private final long folderId;
  private final int branchSize;

  Archivist(Client client, long folderId, int objects) {
    this.client = client;
    this.folderId = folderId;
    this.branchSize = Math.max(2, objects / BRANCHES);
  }

  void step() {
    boolean parents = client.chance(50);
    long top = client.allocate(1 + BRANCHES * branchSize);
    StoredObject folder = client.read(List.of(folderId)).getFirst();
    if (!client.commit(
        List.of(client.rewrite(folder, List.of(top)), client.write(top, 0, List.of())))) {
      return;
    }
    List<Long> heads = new ArrayList<>();
    for (int branch = 0; branch < BRANCHES; branch++) {
      long head = top + 1 + (long) branch * branchSize;
      heads.add(head);
      if (!addBranch(top, heads, parents)) {
        return;
      }
    }
    link(List.of());
    client.atWindowsEnd(
        () -> {
          if (client.chance(60)) {
            link(List.of(heads.getLast() + 1));
          }
          heads.forEach(
              head ->
                  client.read(
                      LongStream.concat(
                              LongStream.of(top), LongStream.range(head, head + branchSize))
                          .boxed()
                          .toList()));
        });
  }

  private boolean addBranch(long top, List<Long> heads, boolean parents) {
    long head = heads.getLast();
    List<Long> leaves = LongStream.range(head + 1, head + branchSize).boxed().toList();
    List<Write> writes = new ArrayList<>();
    writes.add(client.rewrite(client.read(List.of(top)).getFirst(), heads));
    writes.add(
        client.write(
            head, 0, parents ? Stream.concat(leaves.stream(), Stream.of(top)).toList() : leaves));
    leaves.forEach(leaf -> writes.add(client.write(leaf, 0, parents ? List.of(head) : List.of())));
    return client.commit(writes);
  }

  private void link(List<Long> refs) {
    client.commit(List.of(client.rewrite(client.read(List.of(folderId)).getFirst(), refs)));
  }
}
