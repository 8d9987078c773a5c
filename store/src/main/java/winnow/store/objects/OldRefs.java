package winnow.store.objects;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.store.objects.OldList.Shared;

/**
 * Puts a replaced version's references together from the chain of {@link OldList}s that leads to
 * the newest. It goes through the chain oldest first, and copies from each what is still missing.
 * So it holds the result and one of them, however long the chain is.
 */
public final class OldRefs {
  private final long[] refs;

  /** The places in the result that are still to be filled, and where the next version has them. */
  private List<Shared> missing;

  private OldRefs(int count) {
    refs = new long[count];
    missing = List.of(new Shared(0, 0, count));
  }

  static int count(Header.Replaced version) {
    try (KeyValueReader.Scan scan = chain(version)) {
      return first(scan, version).refCount();
    }
  }

  static long[] read(KeyValueReader rows, Header.Replaced version) {
    try (KeyValueReader.Scan scan = chain(version)) {
      OldRow first = first(scan, version);
      OldRefs result = new OldRefs(first.refCount());
      result.take(first);
      while (!result.missing.isEmpty() && scan.next()) {
        result.take(new OldRow(scan));
      }
      if (!result.missing.isEmpty()) {
        long[] newest = version.newest().refs(rows);
        result.take(newest, List.of());
      }
      return result.refs;
    }
  }

  /** Whether the versions are all there that this one shares references with. */
  public static boolean canRead(Header.Replaced version) {
    try (KeyValueReader.Scan scan = chain(version)) {
      OldRow row = first(scan, version);
      while (row.refCount() > row.middleLength()) {
        if (!scan.next()) {
          return row.replacedAt() == version.newest().version();
        }
        OldRow next = new OldRow(scan);
        if (next.header().version() != row.replacedAt()) {
          return false;
        }
        row = next;
      }
      return true;
    }
  }

  private static KeyValueReader.Scan chain(Header.Replaced version) {
    return OldRow.scan(version.versions(), version.newest().id(), version.at());
  }

  private static OldRow first(KeyValueReader.Scan scan, Header.Replaced version) {
    if (!scan.next()) {
      throw new Damaged("an old version of object " + version.newest().id() + " is missing");
    }
    return new OldRow(scan);
  }

  private void take(OldRow row) {
    OldList list = row.list();
    take(list.own(), list.shared());
  }

  /** Takes a version of which only its own references are at hand. */
  private void take(long[] own, List<Shared> shared) {
    int[] ends = new int[shared.size()];
    int[] sharedBefore = new int[shared.size() + 1];
    for (int i = 0; i < ends.length; i++) {
      ends[i] = shared.get(i).end();
      sharedBefore[i + 1] = sharedBefore[i] + shared.get(i).length();
    }
    int count = own.length + sharedBefore[ends.length];
    List<Shared> still = new ArrayList<>(missing.size() + 1);
    for (Shared wanted : missing) {
      int start = wanted.from() < 0 ? count + wanted.from() : wanted.from();
      int end = start + wanted.length();
      // The first run that ends after the start.
      int i = Math.abs(Arrays.binarySearch(ends, start) + 1);
      for (int at = start; at < end; i++) {
        int ownEnd = i == ends.length ? end : Math.clamp(shared.get(i).place(), at, end);
        if (at < ownEnd) {
          System.arraycopy(
              own, at - sharedBefore[i], refs, wanted.place() + at - start, ownEnd - at);
        }
        at = ownEnd;
        if (at < end) {
          Shared run = shared.get(i);
          int length = Math.min(end, run.end()) - at;
          still.add(new Shared(wanted.place() + at - start, run.from() + at - run.place(), length));
          at += length;
        }
      }
    }
    missing = still;
  }
}
