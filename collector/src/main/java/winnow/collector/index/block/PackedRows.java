package winnow.collector.index.block;

import java.util.Arrays;
import java.util.function.Function;
import winnow.model.codec.Decoder;

/**
 * Rows in ascending order of id, read in place, with a position among them. For one thread.
 *
 * <p>The bytes hold the number of rows, a base TID, the first id and the offset of each group of 16
 * rows, and then the rows. Each row has a head (its length, and two flags), the gap to the id
 * before it if there is one, the change of its TID of use if there is one, and its body. A body
 * does not depend on its neighbours, so blocks are merged by copying. An empty body marks a removed
 * row.
 */
public final class PackedRows {
  static final int GROUP_ROWS = 16;
  static final int HAS_GAP = 2;
  static final int HAS_USE = 1;
  static final int FLAG_BITS = 2;

  private static final byte[] NO_ROWS = new RowPacker(0).toBytes();

  private final byte[] bytes;
  private final Decoder in;
  private final int count;
  private final long baseTid;
  private final long[] firstIds;
  private final long[] offsets;
  private final int rowsStart;
  private int index = -1;
  private long id;
  private long used;
  private int length;

  public PackedRows(byte[] bytes) {
    this.bytes = bytes;
    in = new Decoder(bytes);
    count = in.count();
    baseTid = in.number();
    firstIds = in.numbers(0);
    offsets = in.numbers(0);
    rowsStart = position();
  }

  public static PackedRows none() {
    return new PackedRows(NO_ROWS);
  }

  /** The rows of both, without the removed ones. Where both have an id, the newer counts. */
  public static PackedRows present(PackedRows older, PackedRows newer) {
    return merge(older, newer, false);
  }

  /** Like {@link #present}, but it keeps the marks of removed rows. */
  public static PackedRows changes(PackedRows older, PackedRows newer) {
    return older.count == 0 ? newer : merge(older, newer, true);
  }

  /**
   * A copy in which the rows of these ascending ids have new bodies. {@code edit} is called at each
   * of them, and an empty body leaves the row out.
   */
  public PackedRows edit(long[] ids, Function<PackedRows, byte[]> edit) {
    RowPacker out = new RowPacker(bytes.length);
    int next = 0;
    for (boolean more = first(); more; more = next()) {
      while (next < ids.length && ids[next] < id) {
        next++;
      }
      if (next == ids.length || ids[next] != id) {
        copyTo(out);
        continue;
      }
      byte[] body = edit.apply(this);
      if (body.length > 0) {
        out.add(id, used, body);
      }
    }
    return new PackedRows(out.toBytes());
  }

  public byte[] bytes() {
    return bytes;
  }

  public int count() {
    return count;
  }

  /** Moves to the row of this id, and says whether there is one. Ascending ids cost least. */
  public boolean seek(long wanted) {
    if (count == 0) {
      return false;
    }
    int group = index / GROUP_ROWS;
    if (index < 0
        || wanted < id
        || (group + 1 < firstIds.length && wanted >= firstIds[group + 1])) {
      int found = Arrays.binarySearch(firstIds, wanted);
      enter(found >= 0 ? found : Math.max(0, -found - 2));
    }
    while (id < wanted && (index + 1) % GROUP_ROWS != 0 && index + 1 < count) {
      step();
    }
    return id == wanted;
  }

  /** Moves to the first removed row, and says whether there is one. */
  boolean seekRemoved() {
    boolean more = first();
    while (more && !isRemoved()) {
      more = next();
    }
    return more;
  }

  /** Moves to the first row, and says whether there is one. */
  public boolean first() {
    index = -1;
    return next();
  }

  /** Moves to the next row, and says whether there is one. */
  public boolean next() {
    if (index + 1 == count) {
      return false;
    }
    if ((index + 1) % GROUP_ROWS == 0) {
      enter((index + 1) / GROUP_ROWS);
    } else {
      step();
    }
    return true;
  }

  public long id() {
    return id;
  }

  public long used() {
    return used;
  }

  public boolean isRemoved() {
    return length == 0;
  }

  public int length() {
    return length;
  }

  /** Reads the body, which is the next {@link #length} bytes. */
  public Decoder body() {
    Decoder body = new Decoder(bytes);
    body.skip(position() - length);
    return body;
  }

  void copyTo(RowPacker out) {
    out.add(id, used, bytes, position() - length, length);
  }

  private static PackedRows merge(PackedRows older, PackedRows newer, boolean keepRemoved) {
    RowPacker out = new RowPacker(older.bytes.length + newer.bytes.length);
    boolean moreOld = older.first();
    boolean moreNew = newer.first();
    while (moreOld || moreNew) {
      PackedRows lowest = moreNew && (!moreOld || newer.id <= older.id) ? newer : older;
      long taken = lowest.id;
      if (keepRemoved || !lowest.isRemoved()) {
        lowest.copyTo(out);
      }
      moreOld = moreOld && (older.id > taken || older.next());
      moreNew = moreNew && (newer.id > taken || newer.next());
    }
    return new PackedRows(out.toBytes());
  }

  private void enter(int group) {
    in.skip(rowsStart + (int) offsets[group] - position());
    index = group * GROUP_ROWS - 1;
    id = firstIds[group] - 1;
    used = baseTid;
    step();
  }

  private void step() {
    long head = in.number();
    id += 1 + ((head & HAS_GAP) == 0 ? 0 : in.number());
    used += (head & HAS_USE) == 0 ? 0 : in.signed();
    length = (int) (head >>> FLAG_BITS);
    in.skip(length);
    index++;
  }

  private int position() {
    return bytes.length - in.remaining();
  }
}
