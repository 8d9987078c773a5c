package winnow.database.store;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.replica.partition.SavedCopy;
import winnow.runtime.Damaged;

/** The objects in a stopped store's copy of a partition. Its methods block. */
public final class SavedObjects implements AutoCloseable {
  private final SavedCopy copy;
  private final Space space;
  private final SegmentFiles files;
  private @Nullable HeaderPage page;

  public SavedObjects(SavedCopy copy) {
    this.copy = copy;
    space = new Space(copy.rows());
    files = new SegmentFiles(copy.disk(), copy.files());
  }

  /** Throws {@link Damaged} unless the copy has the object, whole, as it was at the snapshot. */
  public BulkCalls.Item read(long id, long snapshot) {
    if (page == null || page.number() != HeaderPage.numberOf(id)) {
      page = HeaderPage.read(copy.rows(), HeaderPage.numberOf(id));
    }
    Header newest = page.get(id);
    Header header = newest == null ? null : OldVersions.at(copy.rows(), newest, snapshot);
    if (header == null) {
      throw new Damaged("it is missing");
    }
    byte[] body = new byte[header.body().size()];
    files.read(space.locate(List.of(header.body()), List.of(body)));
    if (!header.body().matches(body)) {
      throw new Damaged("its body fails its checksum");
    }
    return new BulkCalls.Item(id, header.refs(copy.rows()), body);
  }

  @Override
  public void close() {
    files.close();
  }
}
