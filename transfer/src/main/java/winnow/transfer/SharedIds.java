package winnow.transfer;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.Stream;
import winnow.model.IdSet;

/** A set of ids that many threads fill at once. Each block belongs to one of its parts. */
final class SharedIds {
  static final int PARTS = 32;

  private final List<IdSet> parts = Stream.generate(IdSet::new).limit(PARTS).toList();

  void addAll(IdSet ids) {
    ids.byPartition(PARTS)
        .forEach(
            (number, share) -> {
              IdSet part = parts.get(number);
              synchronized (part) {
                part.addAll(share);
              }
            });
  }

  long bytes() {
    long bytes = 0;
    for (IdSet part : parts) {
      synchronized (part) {
        bytes += part.bytes();
      }
    }
    return bytes;
  }

  /** An id below which are about half of them, to judge by the largest part. */
  long middle() {
    IdSet largest = new IdSet();
    for (IdSet part : parts) {
      synchronized (part) {
        largest = part.bytes() > largest.bytes() ? part.copy() : largest;
      }
    }
    return largest.take(Ints.saturatedCast(largest.size() / 2)).last();
  }

  void keepThrough(long last) {
    for (IdSet part : parts) {
      synchronized (part) {
        if (part.last() > last) {
          IdSet kept = part.takeThrough(last);
          part.takeThrough(part.last());
          part.addAll(kept);
        }
      }
    }
  }

  /** Only once all have been added. */
  IdSet part(int number) {
    return parts.get(number);
  }
}
