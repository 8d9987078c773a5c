package winnow.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sums up any number of positions by the earliest, and the furthest in each term. If those are of
 * one history with no import between them, so are all. Thread-safe.
 */
public final class PositionsSeen {
  private final Map<Long, Long> tidByTerm = new TreeMap<>();
  private @Nullable Position earliest;

  public synchronized void add(Position position) {
    tidByTerm.merge(position.term(), position.tid(), Math::max);
    if (earliest == null || position.tid() < earliest.tid()) {
      earliest = position;
    }
  }

  public synchronized List<Position> bounds() {
    Stream<Position> furthest =
        tidByTerm.entrySet().stream().map(each -> new Position(each.getValue(), each.getKey()));
    return Stream.concat(Stream.ofNullable(earliest), furthest).distinct().toList();
  }
}
