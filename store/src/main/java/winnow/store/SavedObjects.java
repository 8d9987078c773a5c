package winnow.store;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.model.IdSet;
import winnow.replica.RescueCalls;
import winnow.replica.partition.generation.SavedCopy;
import winnow.runtime.Damaged;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.objects.OldVersions;
import winnow.store.objects.runs.VersionRuns;
import winnow.store.segments.RegionMap;
import winnow.store.segments.SegmentFiles;

/** The objects in a stopped store's copy of a partition. Its methods block. */
public final class SavedObjects implements AutoCloseable {
  private static final int PAGES_A_LISTING = 64;

  private final SavedCopy copy;
  private final Supplier<VersionRuns> oldVersions;
  private final RegionMap space;
  private final SegmentFiles files;
  private @Nullable HeaderPage page;

  public SavedObjects(SavedCopy copy) {
    this.copy = copy;
    oldVersions = Suppliers.memoize(() -> new VersionRuns(copy.rows()));
    space = new RegionMap(copy.rows());
    files = new SegmentFiles(copy.disk(), copy.files());
  }

  /**
   * Throws {@link Damaged} unless the copy has the object as it was at the snapshot.
   *
   * @param bodies may have stopped before the snapshot, or have followed another history
   * @param lost gets the id if none of those has the body whole, which is then given as empty
   */
  public BulkCalls.Item read(long id, long snapshot, List<SavedObjects> bodies, IdSet lost) {
    Header header = requireAt(id, snapshot);
    BulkCalls.Item empty =
        new BulkCalls.Item(id, header.refs(copy.rows()), new byte[0], header.originalVersion())
            .leavingAt(header.version());
    for (SavedObjects source : bodies) {
      byte[] body = source.soundBody(id, header.version());
      if (body != null && header.body().matches(body)) {
        return empty.withBody(body);
      }
    }
    lost.add(id);
    return empty;
  }

  /** Throws as {@link #read} does. */
  public long[] refs(long id, long snapshot) {
    return requireAt(id, snapshot).refs(copy.rows());
  }

  /**
   * Hands over the next few ids that existed at the snapshot, and that the copy has not purged.
   * Returns the id at which to go on, or a negative one at the end.
   */
  public long list(long from, long snapshot, LongConsumer receiver) {
    return HeaderPage.walk(
        copy.rows(),
        from,
        _ -> true,
        PAGES_A_LISTING,
        newest -> {
          if (OldVersions.at(oldVersions, newest, snapshot) != null) {
            receiver.accept(newest.id());
          }
          return true;
        });
  }

  /** The newest version up to the snapshot whose body this copy has whole. */
  public Optional<RescueCalls.Found> newestWhole(long id, long snapshot) {
    try {
      Header header = headerAt(id, snapshot);
      for (; header != null; header = headerAt(id, header.version() - 1)) {
        byte[] body = soundBody(id, header.version());
        if (body != null) {
          return Optional.of(
              new RescueCalls.Found(new RescueCalls.Wanted(id, header.version()), body));
        }
      }
    } catch (Damaged e) {
      // Another copy may have it.
    }
    return Optional.empty();
  }

  /** The id at which the ledger went on after an import, or 0 if the copy cannot tell. */
  public static long idAfterImport(SavedCopy copy) {
    try {
      return new Totals(copy.rows()).idAfterImport;
    } catch (Damaged e) {
      return 0;
    }
  }

  /** Those of the bodies that the copy has whole. */
  static List<RescueCalls.Found> soundBodies(SavedCopy copy, List<RescueCalls.Wanted> wanted) {
    List<RescueCalls.Found> found = new ArrayList<>();
    try (SavedObjects objects = new SavedObjects(copy)) {
      for (RescueCalls.Wanted which : wanted) {
        byte[] body = objects.soundBody(which.id(), which.version());
        if (body != null) {
          found.add(new RescueCalls.Found(which, body));
        }
      }
    }
    return found;
  }

  private Header requireAt(long id, long snapshot) {
    Header header = headerAt(id, snapshot);
    if (header == null) {
      throw new Damaged("it is missing");
    }
    return header;
  }

  private @Nullable Header headerAt(long id, long snapshot) {
    if (page == null || page.number() != HeaderPage.numberOf(id)) {
      page = HeaderPage.read(copy.rows(), HeaderPage.numberOf(id));
    }
    Header newest = page.get(id);
    return newest == null ? null : OldVersions.at(oldVersions, newest, snapshot);
  }

  private byte @Nullable [] soundBody(long id, long version) {
    try {
      Header header = headerAt(id, version);
      if (header == null || header.version() != version) {
        return null;
      }
      byte[] body = new byte[header.body().size()];
      files.read(space.locate(List.of(header.body()), List.of(body)));
      return header.body().matches(body) ? body : null;
    } catch (Damaged e) {
      return null;
    }
  }

  @Override
  public void close() {
    files.close();
  }
}
