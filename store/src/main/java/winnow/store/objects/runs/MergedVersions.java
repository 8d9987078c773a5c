package winnow.store.objects.runs;

import java.util.Collection;
import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import winnow.runtime.KeyValueReader;

/**
 * One scan over the versions that have rows of their own and those in runs. It moves a cursor only
 * when nothing else can come before it, so finding an object's next version reads one run.
 */
final class MergedVersions implements KeyValueReader.Scan {
  private record Waiting(Cursor cursor, boolean hasMoved) {}

  private static final Comparator<Waiting> ORDER =
      Comparator.comparing(waiting -> waiting.cursor().place());

  private final KeyValueReader.Scan ownRows;
  private final Place to;
  private final PriorityQueue<Waiting> waiting = new PriorityQueue<>(ORDER);
  private @Nullable Cursor current;

  MergedVersions(KeyValueReader.Scan ownRows, Collection<Cursor> runs, Place from, Place to) {
    this.ownRows = ownRows;
    this.to = to;
    waiting.add(new Waiting(new OwnRows(from), false));
    runs.forEach(run -> waiting.add(new Waiting(run, false)));
  }

  @Override
  public boolean next() {
    if (current != null) {
      move(current);
      current = null;
    }
    for (Waiting first = waiting.poll(); first != null; first = waiting.poll()) {
      if (first.hasMoved()) {
        current = first.cursor();
        return true;
      }
      move(first.cursor());
    }
    return false;
  }

  private void move(Cursor cursor) {
    if (cursor.next() && cursor.place().isBefore(to)) {
      waiting.add(new Waiting(cursor, true));
    }
  }

  @Override
  public byte[] key() {
    return Objects.requireNonNull(current).place().key();
  }

  @Override
  public byte[] value() {
    return Objects.requireNonNull(current).row();
  }

  @Override
  public void close() {
    ownRows.close();
  }

  private final class OwnRows implements Cursor {
    private Place place;

    OwnRows(Place from) {
      place = from;
    }

    @Override
    public boolean next() {
      place = ownRows.next() ? Place.of(ownRows.key()) : Place.END;
      return place.isBefore(Place.END);
    }

    @Override
    public Place place() {
      return place;
    }

    @Override
    public byte[] row() {
      return ownRows.value();
    }
  }
}
