package winnow.ledger.state;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.ledger.state.RecentRequests.Known;
import winnow.model.codec.Codec;
import winnow.model.log.RequestKey;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * The outcomes that are never forgotten. A refusal or an abort changes no object, so if its request
 * has no date, nothing else would tell a late copy from a new request.
 *
 * <p>Each has a row in the member's table. The heap holds only a filter of a fixed size, so once
 * they are over a million, each new request costs a read.
 */
final class LastingOutcomes {
  private static final char OUTCOMES = 'O';
  private static final Codec<Known> KNOWN = Codec.of(Known.class);
  static final int MOST_FILTERED = 1_000_000;

  private final KeyValueReader table;
  private final List<KeyValues.Change> unsaved = new ArrayList<>();
  private @Nullable BloomFilter<Long> filter;
  private long count;

  LastingOutcomes(KeyValueReader table) {
    this.table = table;
    try (KeyValueReader.Scan scan = table.scan(Keys.of(OUTCOMES), Keys.after(OUTCOMES))) {
      while (count <= MOST_FILTERED && scan.next()) {
        note(Keys.number(scan.key(), 1));
      }
    }
  }

  void add(RequestKey key, Known outcome) {
    note(key.low());
    unsaved.add(new KeyValues.Change(rowOf(key), KNOWN.encode(outcome)));
  }

  void save(Consumer<KeyValues.Change> changes) {
    unsaved.forEach(changes);
    unsaved.clear();
  }

  boolean mayHave(RequestKey key) {
    return count > MOST_FILTERED || (filter != null && filter.mightContain(key.low()));
  }

  /** It blocks, and finds only what has been saved. */
  Optional<Known> read(RequestKey key) {
    return Optional.ofNullable(table.get(rowOf(key))).map(KNOWN::decode);
  }

  private void note(long low) {
    if (filter == null) {
      filter = BloomFilter.create(Funnels.longFunnel(), MOST_FILTERED);
    }
    filter.put(low);
    count++;
  }

  private static byte[] rowOf(RequestKey key) {
    return Keys.of(OUTCOMES, key.high(), key.low());
  }
}
