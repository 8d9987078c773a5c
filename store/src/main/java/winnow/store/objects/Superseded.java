package winnow.store.objects;

import java.util.Optional;
import java.util.function.Predicate;
import winnow.model.codec.Codec;
import winnow.replica.Rows;
import winnow.runtime.Keys;
import winnow.runtime.RowPage;
import winnow.store.Kinds;
import winnow.store.freeing.DeadRanges;
import winnow.store.segments.Ranges;

/**
 * Versions that a copy had as the newest when it went away, and has replaced while it catches up.
 * It does not know which commit replaced them, since that may be one that it missed. They wait here
 * until a peer lists them among its old versions, so their bodies need not be sent. The rest are
 * freed once a peer has listed all.
 */
public final class Superseded {
  private record Version(long tid, Body body) {}

  private static final Codec<Version> CODEC = Codec.of(Version.class);
  private static final int BYTES_A_STEP = 32 << 10;

  private final Rows rows;
  private final DeadRanges deaths;
  private Predicate<Header> inDoubt = _ -> false;
  private byte[] nextToFree = Keys.of(Kinds.SUPERSEDED);

  public Superseded(Rows rows, DeadRanges deaths) {
    this.rows = rows;
    this.deaths = deaths;
  }

  /** Says which headers may have been replaced by a commit that this copy has not seen. */
  public void doubt(Predicate<Header> headers) {
    inDoubt = headers;
  }

  public boolean isInDoubt(Header header) {
    return inDoubt.test(header);
  }

  public void add(Header replaced) {
    rows.put(key(replaced.id()), CODEC.encode(new Version(replaced.version(), replaced.body())));
  }

  /** Removes the version, if it is here, and returns its body. */
  public Optional<Body> take(long id, long version) {
    Optional<Version> found =
        Optional.ofNullable(rows.get(key(id))).map(CODEC::decode).filter(it -> it.tid() == version);
    found.ifPresent(_ -> rows.delete(key(id)));
    return found.map(Version::body);
  }

  /** Frees some of those that are left, and returns whether there are more. */
  public boolean freeSome(long dueMs) {
    RowPage page = RowPage.read(rows, nextToFree, Keys.after(Kinds.SUPERSEDED), BYTES_A_STEP);
    Ranges.Builder bodies = new Ranges.Builder();
    for (RowPage.Row row : page.rows()) {
      Body body = CODEC.decode(row.value()).body();
      bodies.add(body.address(), body.end());
      rows.delete(row.key());
    }
    deaths.add(bodies.build(), dueMs);
    boolean more = page.next().length > 0;
    nextToFree = more ? page.next() : Keys.of(Kinds.SUPERSEDED);
    return more;
  }

  private static byte[] key(long id) {
    return Keys.of(Kinds.SUPERSEDED, id);
  }
}
