package winnow.testkit.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * Builds a large subtree over many commits, drops it whole, and may link one leaf again as the
 * window ends. Half of the subtrees have parent pointers, so that a leaf saves everything.
 */
final class Archivist {
  private static final int FEWEST_BRANCHES = 20;
  private static final int LARGEST_BRANCH = 5000;

  private final Client client;
  private final long folderId;
  private final int branches;
  private final int branchSize;
  private List<Long> newestHeads = List.of();

  Archivist(Client client, long folderId, int objects) {
    this.client = client;
    this.folderId = folderId;
    this.branches = Math.max(FEWEST_BRANCHES, Math.ceilDiv(objects, LARGEST_BRANCH));
    this.branchSize = Math.max(2, objects / branches);
  }

  void step() {
    long top = build();
    List<Long> heads = newestHeads;
    drop();
    client.atWindowsEnd(
        () -> {
          if (client.chance(60)) {
            linkLeaf(heads);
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

  long build() {
    return build(client.chance(50));
  }

  /** Returns the subtree's top. It takes the place of whatever the folder held. */
  long build(boolean parents) {
    long top = client.allocate(1);
    StoredObject folder = client.read(List.of(folderId)).getFirst();
    client.require(List.of(client.rewrite(folder, List.of(top)), client.write(top, 0, List.of())));
    List<Long> heads = new ArrayList<>();
    while (heads.size() < branches) {
      heads.add(client.allocate(branchSize));
      addBranch(top, heads, parents);
    }
    newestHeads = heads;
    return top;
  }

  void drop() {
    link(List.of());
  }

  /** Reads a stretch of the subtree that was built last, and asks what keeps one of its objects. */
  void browse() {
    if (newestHeads.isEmpty()) {
      build();
    }
    client.explain(readStretch());
  }

  /** Returns the first id that it read. */
  long readStretch() {
    long head = newestHeads.get(client.random.nextInt(newestHeads.size()));
    long first = head + client.random.nextInt(branchSize);
    client.read(LongStream.range(first, Math.min(first + 100, head + branchSize)).boxed().toList());
    return first;
  }

  long leaf() {
    return leafOf(newestHeads.getFirst());
  }

  private static long leafOf(long head) {
    return head + 1;
  }

  void linkLeaf() {
    linkLeaf(newestHeads);
  }

  private void linkLeaf(List<Long> heads) {
    link(heads.stream().limit(1).map(Archivist::leafOf).toList());
  }

  private void addBranch(long top, List<Long> heads, boolean parents) {
    long head = heads.getLast();
    List<Long> leaves = LongStream.range(head + 1, head + branchSize).boxed().toList();
    List<Write> writes = new ArrayList<>();
    writes.add(client.rewrite(client.read(List.of(top)).getFirst(), heads));
    writes.add(
        client.write(
            head, 0, parents ? Stream.concat(leaves.stream(), Stream.of(top)).toList() : leaves));
    leaves.forEach(leaf -> writes.add(client.write(leaf, 0, parents ? List.of(head) : List.of())));
    client.require(writes);
  }

  void link(List<Long> refs) {
    client.commit(List.of(client.rewrite(client.read(List.of(folderId)).getFirst(), refs)));
  }
}
