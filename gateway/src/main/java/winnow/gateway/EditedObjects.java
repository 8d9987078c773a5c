package winnow.gateway;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.gateway.RecentReadCache.Sighting;
import winnow.model.Position;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.model.message.StoreCalls.Stored;

/**
 * The objects that a transaction edits, as one attempt has read them. Each edit becomes an ordinary
 * write of the version read, so the log and all that follows it know only writes. If that version
 * is replaced first, the next attempt reads again.
 */
final class EditedObjects {
  static final EditedObjects NONE = new EditedObjects(List.of(), new Position(0, 0));

  private final List<Stored> objects;
  private final Map<Long, Sighting> sightings = new HashMap<>();

  /** The objects are in the order of the edits, and as they were at {@code position}. */
  EditedObjects(List<Stored> objects, Position position) {
    this.objects = objects;
    objects.forEach(object -> sightings.put(object.id(), Sighting.of(object, position)));
  }

  /** Validation must use these. A store could show another version, and so a false conflict. */
  @Nullable Sighting sightingOr(long id, @Nullable Sighting otherwise) {
    return objects.isEmpty() ? otherwise : sightings.getOrDefault(id, otherwise);
  }

  boolean areOfTerm(long term) {
    return sightings.values().stream().allMatch(sighting -> sighting.term() == term);
  }

  long bytes() {
    return ChunkedRead.bytesIn(new StoreCalls.Found(objects));
  }

  /** The same transaction with a write for each edit, or a {@link Refusal}. */
  Api.Transaction asWrites(Api.Transaction transaction) {
    if (transaction.edits().isEmpty()) {
      return transaction;
    }
    refuseAny(State.ABSENT, Refusal.Code.INVALID, "was never created");
    refuseAny(State.RECLAIMED, Refusal.Code.RECLAIMED, "was reclaimed");
    List<Api.Put> writes = new ArrayList<>(transaction.writes());
    for (int i = 0; i < objects.size(); i++) {
      Stored object = objects.get(i);
      long[] refs = apply(transaction.edits().get(i), object.refs());
      writes.add(new Api.Put(object.id(), object.version(), refs, object.body()));
    }
    var resolved =
        new Api.Transaction(
            transaction.requestId(), writes, transaction.checks(), transaction.metadata());
    RequestChecks.checkCommit(resolved);
    return resolved;
  }

  private void refuseAny(State state, Refusal.Code code, String reason) {
    long[] ids = objects.stream().filter(it -> it.state() == state).mapToLong(Stored::id).toArray();
    if (ids.length > 0) {
      throw new Refusal(
          code,
          "object " + ids[0] + " " + reason + ", so it cannot be edited",
          Arrays.copyOf(ids, Math.min(ids.length, Validation.MAX_IDS_NAMED)));
    }
  }

  private static long[] apply(Api.Edit edit, long[] before) {
    LongSet dropped = new LongOpenHashSet(edit.drop());
    LongSet absent = new LongLinkedOpenHashSet(edit.add());
    LongArrayList after = new LongArrayList(before.length + absent.size());
    for (long ref : before) {
      absent.remove(ref);
      after.add(ref);
    }
    after.addAll(absent);
    after.removeAll(dropped);
    return after.toLongArray();
  }
}
