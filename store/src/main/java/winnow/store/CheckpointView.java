package winnow.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.view.StoreView;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.runtime.KeyValueReader;
import winnow.store.objects.Body;
import winnow.store.objects.HeaderPage;

/** A partition's headers at a marker. Reclaimed objects that wait for the purge are left out. */
final class CheckpointView implements StoreView {
  private final KeyValueReader rows;
  private final Reclaimed reclaimed;

  CheckpointView(Replica.Checkpoint checkpoint) {
    rows = checkpoint.rows();
    reclaimed = checkpoint.reclaimed();
  }

  @Override
  public List<StoreView.Header> scan(long from, int limit) {
    List<StoreView.Header> found = new ArrayList<>();
    long refs = 0;
    for (var header : HeaderPage.scan(rows, id -> !reclaimed.contains(id), from, limit)) {
      found.add(describe(header));
      refs += found.getLast().refs().length;
      if (refs >= SCAN_REFS) {
        break;
      }
    }
    return found;
  }

  @Override
  public void read(IdSet ids, Consumer<StoreView.Header> visitor) {
    HeaderPage page = null;
    for (long id : ids.without(reclaimed.among(ids)).toArray()) {
      if (page == null || page.number() != HeaderPage.numberOf(id)) {
        page = HeaderPage.read(rows, HeaderPage.numberOf(id));
      }
      var header = page.get(id);
      if (header != null) {
        visitor.accept(describe(header));
      }
    }
  }

  private StoreView.Header describe(winnow.store.objects.Header header) {
    Body body = header.body();
    return new StoreView.Header(
        header.id(), header.version(), body.size(), body.checksum(), header.refs(rows));
  }
}
