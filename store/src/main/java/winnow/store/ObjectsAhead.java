package winnow.store;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import winnow.replica.Replica;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;

/**
 * Brings the rows of objects into memory before they are looked up in one step of the loop. All
 * methods are for a fiber, and anything may change while they wait.
 */
public record ObjectsAhead(Replica replica, Contents contents) {
  /** Whether each is reclaimed, and its header at a snapshot. */
  public void headers(long[] ids, long snapshot) {
    read(ids, snapshot, _ -> {});
  }

  /** The same for the newest versions, with their references. */
  void references(long[] ids) {
    references(ids, _ -> true);
  }

  /** The same, where the lists that are not {@code needed} are only appended to. */
  void references(long[] ids, LongPredicate needed) {
    read(
        ids,
        Long.MAX_VALUE,
        header -> {
          boolean isAtHand =
              contents.edits().hasInMemory(header)
                  || (!needed.test(header.id()) && contents.edits().knowsShapeOf(header));
          if (!isAtHand) {
            header.touchRefs(replica.rows());
          }
        });
  }

  /** All that a read needs, but for the bytes of the bodies. */
  public void objects(long[] ids, long snapshot) {
    read(
        ids,
        snapshot,
        header -> {
          contents.space().touch(header.body());
          header.touchRefs(replica.rows());
          if (header.inlineRefs() == null && header.replaced() != null) {
            header.replaced().newest().touchRefs(replica.rows());
          }
        });
  }

  /** So many pages of headers from this id on, for a scan. */
  public void pages(long from, int count) {
    replica.rows().readAhead(() -> HeaderPage.touchFrom(replica.rows(), from, count));
  }

  private void read(long[] ids, long snapshot, Consumer<Header> further) {
    replica
        .rows()
        .readAhead(
            ids,
            replica.reclaimed()::contains,
            id -> {
              // The few decoded pages may not last until they are needed.
              HeaderPage.touch(replica.rows(), id);
              Optional.ofNullable(contents.at(id, snapshot)).ifPresent(further);
            });
  }
}
