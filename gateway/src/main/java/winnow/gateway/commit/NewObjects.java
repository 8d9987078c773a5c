package winnow.gateway.commit;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;

/** The objects that a transaction creates. No list has them yet, so no store need look for them. */
record NewObjects(LongSet ids) {
  static NewObjects of(Api.Transaction transaction) {
    return new NewObjects(
        LongOpenHashSet.toSet(
            transaction.writes().stream()
                .filter(put -> put.version() == 0)
                .mapToLong(Api.Put::id)));
  }

  Api.Edit leaveOutOf(Api.Edit edit) {
    long[] older = Arrays.stream(edit.add()).filter(id -> !ids.contains(id)).toArray();
    return new Api.Edit(edit.id(), older, edit.drop());
  }

  /** The effect of the whole edit, from that of what {@link #leaveOutOf} left. */
  StoreCalls.Effect addTo(StoreCalls.Effect rest, Api.Edit edit) {
    LongSet older = new LongOpenHashSet(rest.added());
    LongSet added = new LongLinkedOpenHashSet();
    Arrays.stream(edit.add())
        .filter(id -> ids.contains(id) || older.contains(id))
        .forEach(added::add);
    Arrays.stream(edit.drop()).forEach(added::remove);
    return new StoreCalls.Effect(
        rest.state(),
        rest.version(),
        added.toLongArray(),
        rest.dropped(),
        rest.widthBefore(),
        rest.widthAfter() + added.size() - older.size(),
        rest.body());
  }
}
