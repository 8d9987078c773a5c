package winnow.ledger.feed;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import winnow.model.IdSet;
import winnow.model.ReferenceSet;
import winnow.model.codec.Codec;
import winnow.model.log.JudgeRecord.Orphans;
import winnow.model.log.JudgeRecord.Size;
import winnow.model.message.MarkCalls.Origin;
import winnow.model.message.MarkCalls.Page;
import winnow.model.message.MarkCalls.Part;
import winnow.model.message.MarkCalls.Place;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Runs;

/**
 * The {@link MarkHistory} on disk, newest commit first. Each commit has a head, and a large one
 * also has the pieces of each attempt to judge it. Only those of the head's attempt count. Every
 * method blocks.
 */
final class MarkRows {
  private static final char HEADS = 'H';
  private static final char PIECES = 'I';
  private static final String WHAT = "the history of marks";
  private static final Codec<Head> HEAD = Codec.of(Head.class);
  private static final Codec<Piece> PIECE = Codec.of(Piece.class);
  private static final int PAGE_BYTES = 256 << 10;
  private static final int PAGE_PARTS = 256;

  /** Keeps a save short. A later report removes the rest. */
  private static final int MOST_REMOVED = 65_536;

  /** {@code groups} are those that the verdict itself listed. */
  record Head(Size size, Origin origin, long attempt, List<Orphans> groups) {
    Part part(List<Orphans> some) {
      return new Part(size, origin, some, ReferenceSet.NONE);
    }
  }

  private record Piece(List<Orphans> groups) {}

  private final KeyValueReader table;
  private final Runs runsOfHeads;

  MarkRows(KeyValueReader table) {
    this.table = table;
    runsOfHeads = new Runs(table);
  }

  Page read(Place from, long oldest) {
    List<Part> parts = new ArrayList<>();
    long bytes = 0;
    try (KeyValueReader.Scan heads =
        runsOfHeads.scan(key(HEADS, from.commit()), key(HEADS, oldest - 1))) {
      while (heads.next()) {
        long commit = commitOf(heads.key());
        if (bytes >= PAGE_BYTES || parts.size() >= PAGE_PARTS) {
          return new Page(parts, new Place(commit, 0));
        }
        Head head = HEAD.decodeVersioned(heads.value(), WHAT);
        parts.add(head.part(head.groups()));
        bytes += heads.value().length;
        if (head.attempt() == 0) {
          continue;
        }
        long after = commit == from.commit() ? from.afterPiece() : 0;
        try (KeyValueReader.Scan pieces =
            table.scan(
                pieceKey(commit, head.attempt(), after + 1),
                pieceKey(commit, head.attempt(), Long.MAX_VALUE))) {
          while (pieces.next()) {
            parts.add(head.part(PIECE.decodeVersioned(pieces.value(), WHAT).groups()));
            bytes += pieces.value().length;
            if (bytes >= PAGE_BYTES || parts.size() >= PAGE_PARTS) {
              return new Page(parts, new Place(commit, Keys.number(pieces.key(), 2)));
            }
          }
        }
      }
    }
    return new Page(parts, Place.END);
  }

  /** The changes of one save. */
  final class Edit {
    private final NavigableMap<byte[], byte[]> added = new TreeMap<>(Arrays::compareUnsigned);
    private final List<byte[]> removed = new ArrayList<>();

    void put(Head head) {
      added.put(key(HEADS, head.size().commit()), HEAD.encodeVersioned(head));
    }

    void addPiece(long tid, long attempt, List<Orphans> groups) {
      added.put(
          pieceKey(groups.getFirst().commit(), attempt, tid),
          PIECE.encodeVersioned(new Piece(groups)));
    }

    /** Removes the other commits after one TID and through another. */
    void keepOnly(IdSet commits, long after, long through) {
      for (char kind : new char[] {HEADS, PIECES}) {
        added
            .subMap(key(kind, through), key(kind, after))
            .keySet()
            .removeIf(key -> !commits.contains(commitOf(key)));
        int most = removed.size() + MOST_REMOVED;
        KeyValueReader stored = kind == HEADS ? runsOfHeads : table;
        for (long next = through; next > after; ) {
          try (KeyValueReader.Scan scan = stored.scan(key(kind, next), key(kind, after))) {
            next = removeUntilKept(scan, commits, most) - 1;
          }
        }
      }
    }

    /** Returns the first commit whose pieces stay, and so need not be read, or 0 at the end. */
    private long removeUntilKept(KeyValueReader.Scan scan, IdSet kept, int most) {
      while (removed.size() < most && scan.next()) {
        byte[] key = scan.key();
        if (!kept.contains(commitOf(key))) {
          removed.add(key);
        } else if (key[0] == PIECES) {
          return commitOf(key);
        }
      }
      return 0;
    }

    /** {@code packs} says whether heads may be stored in {@link Runs}. */
    void handOver(boolean packs, Consumer<KeyValues.Change> changes) {
      NavigableMap<byte[], KeyValues.Change> all = new TreeMap<>(Arrays::compareUnsigned);
      removed.forEach(key -> all.put(key, new KeyValues.Change(key, null)));
      added.forEach((key, value) -> all.put(key, new KeyValues.Change(key, value)));
      List<KeyValues.Change> heads = List.copyOf(all.headMap(Keys.of(PIECES)).values());
      runsOfHeads.storing(heads, packs).forEach(changes);
      all.tailMap(Keys.of(PIECES)).values().forEach(changes);
    }
  }

  private static byte[] key(char kind, long commit) {
    return Keys.of(kind, Long.MAX_VALUE - commit);
  }

  private static byte[] pieceKey(long commit, long attempt, long tid) {
    return Keys.of(PIECES, Long.MAX_VALUE - commit, attempt, tid);
  }

  private static long commitOf(byte[] key) {
    return Long.MAX_VALUE - Keys.number(key, 0);
  }
}
