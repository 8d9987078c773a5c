package winnow.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.OptionalLong;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.replica.Rows;
import winnow.replica.compacting.Shrinkage;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;
import winnow.store.objects.Body;
import winnow.store.segments.Region;
import winnow.store.segments.RegionMap;

/** The partition's running figures, saved with its rows. */
public final class Totals {
  /** About what one header takes in the table. */
  public static final int HEADER_BYTES = 32;

  private static final int FORMAT = 3;
  private static final int FORMAT_BEFORE_ERASURE = 2;
  private static final long NO_ID = -1;
  private static final byte[] KEY = Keys.of(Kinds.TOTALS);

  /** The address after the last body. */
  public long end;

  /** Objects that are not purged. */
  public long objects;

  /** The bytes that the regions' maps name. */
  public long liveBytes;

  public final Shrinkage shrinkage = new Shrinkage();

  /** The id that the scrub checks next. */
  public long scrubFrom;

  /** The TID at which the import that is under way began, or 0. */
  public long loading;

  /** The regions below this number may hold dead bytes that version 0.1.0 did not erase. */
  public long unerasedRegions;

  /** How many old versions are kept, and the bytes of their rows. */
  public long oldVersions;

  public long oldVersionRowBytes;

  /** The id at which the ledger went on after an import, or 0. Only salvage needs it. */
  public long idAfterImport;

  /** An id that the import under way was given twice, with different content. It cannot finish. */
  public OptionalLong importedTwice = OptionalLong.empty();

  /**
   * A sum of hashes over the objects of the import under way, in whatever order they came. It is
   * empty if that import began below cluster version 5.
   */
  public OptionalLong importDigest = OptionalLong.empty();

  private byte[] written = {};

  private Totals() {}

  Totals(KeyValueReader rows) {
    byte[] row = rows.get(KEY);
    if (row != null && new Decoder(row).number() == FORMAT_BEFORE_ERASURE) {
      upgrade(
          new Decoder(row).requireFormat(FORMAT_BEFORE_ERASURE, "this store"), new RegionMap(rows));
    } else if (row != null) {
      read(new Decoder(row).requireFormat(FORMAT, "this store"));
    }
  }

  /** The row with which a copy of the store that has these rows starts. */
  static RowPage.Row seed(KeyValueReader rows) {

    Totals empty = new Totals();
    Totals source = new Totals(rows);
    empty.loading = source.loading;
    empty.idAfterImport = source.idAfterImport;
    empty.importedTwice = source.importedTwice;
    empty.importDigest =
        source.importDigest.isPresent() ? OptionalLong.of(0) : OptionalLong.empty();
    return new RowPage.Row(KEY, empty.encode());
  }

  /** Adds a version to {@link #importDigest}, if it is one of the import under way. */
  public void digest(BulkCalls.Item item, long version, Body body) {
    if (version != loading || importDigest.isEmpty()) {
      return;
    }
    long hash = HashCommon.murmurHash3(item.id() + 1) + item.originalVersion();
    hash = HashCommon.murmurHash3(hash + ((long) body.size() << Integer.SIZE) + body.checksum());
    for (long ref : item.refs()) {
      hash = HashCommon.murmurHash3(hash + ref + 1);
    }
    importDigest = OptionalLong.of(importDigest.getAsLong() + hash);
  }

  /**
   * Whether an import is under way here or in the store that gave the seed, or lies between them.
   * Its objects do not arrive in the order of their versions.
   */
  boolean missesAnImport(RowPage.Row seed) {
    Totals peer = ofSeed(seed);
    return loading != 0 || peer.loading != 0 || idAfterImport != peer.idAfterImport;
  }

  /** Whether an import is under way in the store that gave the seed. */
  public static boolean isImporting(RowPage.Row seed) {
    return ofSeed(seed).loading != 0;
  }

  private static Totals ofSeed(RowPage.Row seed) {
    Totals totals = new Totals();
    totals.read(new Decoder(seed.value()).requireFormat(FORMAT, "that store"));
    return totals;
  }

  private void read(Decoder in) {
    end = in.number();
    objects = in.number();
    liveBytes = in.number();
    shrinkage.restore(in.number());
    scrubFrom = in.number();
    loading = in.number();
    unerasedRegions = in.number();
    oldVersions = in.number();
    oldVersionRowBytes = in.number();
    idAfterImport = in.remaining() > 0 ? in.number() : 0;
    long twice = in.remaining() > 0 ? in.number() : NO_ID;
    importedTwice = twice == NO_ID ? OptionalLong.empty() : OptionalLong.of(twice);
    importDigest = in.remaining() > 0 ? OptionalLong.of(in.number()) : OptionalLong.empty();
  }

  /** That format knew neither what was left in the files, nor how large the removed rows were. */
  private void upgrade(Decoder in, RegionMap space) {
    end = in.number();
    objects = in.number();
    in.number(); // The live bytes, without those that had died and were still to be freed.
    liveBytes = end - space.freedBytes();
    in.number(); // The bytes in use, which the file system is now asked for.
    shrinkage.restore(in.number() > 0 ? Long.MAX_VALUE / 2 : 0);
    scrubFrom = in.number();
    loading = in.number();
    unerasedRegions = Math.ceilDiv(end, Region.BYTES);
  }

  void flush(Rows rows) {
    byte[] row = encode();
    if (!Arrays.equals(row, written)) {
      rows.put(KEY, row);
      written = row;
    }
  }

  private byte[] encode() {
    Encoder out = new Encoder().number(FORMAT).number(end).number(objects).number(liveBytes);
    out.number(shrinkage.bytes()).number(scrubFrom).number(loading).number(unerasedRegions);
    out.number(oldVersions).number(oldVersionRowBytes);
    out.number(idAfterImport);
    if (importedTwice.isPresent() || importDigest.isPresent()) {
      out.number(importedTwice.orElse(NO_ID));
    }
    importDigest.ifPresent(out::number);
    return out.toArray();
  }
}
