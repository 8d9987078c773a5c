package winnow.store.objects;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;

/**
 * Puts a replaced version's references together from the chain of splices that leads to the newest.
 * It goes through the chain oldest first, and copies from each splice what is still missing. So it
 * holds the result and one splice, however long the chain is.
 */
final class OldRefs {
  /**
   * References that the next version has too.
   *
   * @param to their place in the result
   * @param from their place in that version. A negative one counts from its end
   */
  private record Missing(int to, int from, int length) {}

  private final long[] refs;
  private List<Missing> missing;

  private OldRefs(int count) {
    refs = new long[count];
    missing = List.of(new Missing(0, 0, count));
  }

  static int count(KeyValueReader rows, Header.Replaced version) {
    try (KeyValueReader.Scan scan = chain(rows, version)) {
      return first(scan, version).refCount();
    }
  }

  static long[] read(KeyValueReader rows, Header.Replaced version) {
    try (KeyValueReader.Scan scan = chain(rows, version)) {
      OldRow first = first(scan, version);
      OldRefs result = new OldRefs(first.refCount());
      result.take(first);
      while (!result.missing.isEmpty() && scan.next()) {
        result.take(new OldRow(scan));
      }
      if (!result.missing.isEmpty()) {
        long[] newest = version.newest().refs(rows);
        result.take(newest.length, 0, newest.length, () -> newest);
      }
      return result.refs;
    }
  }

  private static KeyValueReader.Scan chain(KeyValueReader rows, Header.Replaced version) {
    return OldRow.scan(rows, version.newest().id(), version.at());
  }

  private static OldRow first(KeyValueReader.Scan scan, Header.Replaced version) {
    if (!scan.next()) {
      throw new Damaged("an old version of object " + version.newest().id() + " is missing");
    }
    return new OldRow(scan);
  }

  private void take(OldRow row) {
    int tailStart = row.head() + row.middleLength();
    take(row.refCount(), row.head(), tailStart, Suppliers.memoize(() -> row.splice().middle()));
  }

  /** Takes a version of which only the middle is at hand. Its head and tail are the next one's. */
  private void take(int count, int head, int tailStart, Supplier<long[]> middle) {
    List<Missing> still = new ArrayList<>();
    for (Missing run : missing) {
      int start = run.from() < 0 ? count + run.from() : run.from();
      int end = start + run.length();
      int headEnd = Math.clamp(head, start, end);
      int middleEnd = Math.clamp(tailStart, start, end);
      if (start < headEnd) {
        still.add(new Missing(run.to(), start, headEnd - start));
      }
      if (headEnd < middleEnd) {
        System.arraycopy(
            middle.get(), headEnd - head, refs, run.to() + headEnd - start, middleEnd - headEnd);
      }
      if (middleEnd < end) {
        still.add(new Missing(run.to() + middleEnd - start, middleEnd - count, end - middleEnd));
      }
    }
    missing = still;
  }
}
