package winnow.testkit.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * Keeps a very large subtree detached but never due, by linking one leaf and dropping it again. So
 * every rebuild of the index meets a set that one recent use keeps, whatever the window.
 *
 * <p>It also keeps many loose cards with lower ids, in a few boxes. A rebuild queues orphans lowest
 * first, in batches that double, so after the cards it queues as many objects of the subtree.
 */
final class Borrower {
  private static final int OBJECTS_A_CARD = 15;
  private static final int CARDS_A_BOX = 5000;

  private final Client client;
  private final long folderId;
  private final Archivist archivist;
  private final int cards;
  private List<Long> borrowed = List.of();

  Borrower(Client client, long folderId, int objects) {
    this.client = client;
    this.folderId = folderId;
    this.archivist = new Archivist(client, folderId, objects);
    this.cards = Math.min(objects / OBJECTS_A_CARD, 100_000);
  }

  /** An outage can outlast the window, and then it builds afresh. */
  void step() {
    if (borrowed.isEmpty() || !client.read(borrowed).stream().allMatch(StoredObject::hasVersion)) {
      build();
    }
    if (indexIsBeingBuilt()) {
      client.commit(
          client.read(borrowed).stream()
              .map(object -> client.rewrite(object, object.getRefsList()))
              .toList());
    } else {
      archivist.link(borrowed);
      archivist.drop();
    }
    archivist.readStretch();
  }

  /**
   * A reference dropped meanwhile would give the new index a candidate that leads to the whole
   * subtree, and the rebuild would queue no other. A write is a use too, and queues nothing.
   */
  private boolean indexIsBeingBuilt() {
    return client.shared.wire().status().stream()
        .flatMap(status -> status.getBlockersList().stream())
        .anyMatch(blocker -> blocker.contains("being built"));
  }

  private void build() {
    borrowed = List.of();
    long firstCard = client.allocate(cards + Math.ceilDiv(cards, CARDS_A_BOX));
    long firstBox = firstCard + cards;
    archivist.build(true);
    List<Long> ids = new ArrayList<>(List.of(archivist.leaf()));
    for (long card = firstCard, box = firstBox; card < firstBox; card += CARDS_A_BOX, box++) {
      addBox(box, LongStream.range(card, Math.min(card + CARDS_A_BOX, firstBox)).boxed().toList());
      ids.add(box);
    }
    archivist.drop();
    borrowed = ids;
  }

  private void addBox(long box, List<Long> content) {
    StoredObject folder = client.read(List.of(folderId)).getFirst();
    List<Write> writes = new ArrayList<>();
    writes.add(
        client.rewrite(
            folder, Stream.concat(folder.getRefsList().stream(), Stream.of(box)).toList()));
    writes.add(client.write(box, 0, content));
    content.forEach(card -> writes.add(client.write(card, 0, List.of())));
    client.require(writes);
  }
}
