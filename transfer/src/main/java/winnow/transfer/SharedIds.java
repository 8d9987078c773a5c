package winnow.transfer;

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

  /** Only once all have been added. */
  IdSet part(int number) {
    return parts.get(number);
  }
}
