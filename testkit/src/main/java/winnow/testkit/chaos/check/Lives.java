package winnow.testkit.chaos.check;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every object by its id. Ids come in runs and are used together, so pages of neighbours stay in
 * the processor's cache, where one hash table of millions would miss it on every look.
 */
final class Lives {
  private static final int PAGE = 1024;

  private final Long2ObjectOpenHashMap<@Nullable Life[]> pages = new Long2ObjectOpenHashMap<>();
  private final List<Life> all = new ArrayList<>();

  @Nullable Life get(long id) {
    @Nullable Life[] page = pages.get(Math.floorDiv(id, PAGE));
    return page == null ? null : page[Math.floorMod(id, PAGE)];
  }

  Life create(long id) {
    var life = new Life(id);
    pages.computeIfAbsent(Math.floorDiv(id, PAGE), _ -> new Life[PAGE])[Math.floorMod(id, PAGE)] =
        life;
    all.add(life);
    return life;
  }

  /** In the order of their creation. */
  List<Life> all() {
    return all;
  }
}
