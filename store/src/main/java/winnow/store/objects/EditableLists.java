package winnow.store.objects;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Heap;

/**
 * The wide lists that a node's copies have edited lately. Its loops share the memory, and each list
 * is used only on its own copy's loop.
 */
public final class EditableLists {
  private static final int PARTS_OF_THE_HEAP = 24;

  /** Room for the widest list. */
  private static final long LEAST_BYTES = 14 << 20;

  private record Key(ListEdits copy, long id) {}

  private final Cache<Key, EditableList> lists;

  public EditableLists(Heap heap) {
    lists =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(Math.max(LEAST_BYTES, heap.part(PARTS_OF_THE_HEAP)))
            .<Key, EditableList>weigher((_, list) -> list.bytes())
            .build();
  }

  /** Null unless it is that of this very version. */
  @Nullable EditableList find(ListEdits copy, Header newest) {
    EditableList list = lists.getIfPresent(new Key(copy, newest.id()));
    return list != null && list.version == newest.version() ? list : null;
  }

  void keep(ListEdits copy, long id, long version, EditableList list) {
    list.version = version;
    lists.put(new Key(copy, id), list);
  }

  void forget(ListEdits copy, long id) {
    lists.invalidate(new Key(copy, id));
  }

  void forgetAll(ListEdits copy) {
    lists.asMap().keySet().removeIf(key -> key.copy().equals(copy));
  }
}
