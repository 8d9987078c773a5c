package winnow.store;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Position;
import winnow.model.codec.Since;
import winnow.model.log.Write;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.store.objects.OldList;

/** How imports, exports and new copies reach the stores directly. */
public final class BulkCalls {

  private BulkCalls() {}

  /**
   * An object as it moves between copies or databases.
   *
   * @param originalVersion the TID that wrote it in the database that it comes from, or 0
   */
  public record Item(long id, long[] refs, byte[] body, @Since(5) long originalVersion) {
    public Item(long id, long[] refs, byte[] body) {
      this(id, refs, body, 0);
    }

    public Item withBody(byte[] other) {
      return new Item(id, refs, other, originalVersion);
    }

    public Item withOriginalVersion(long other) {
      return new Item(id, refs, body, other);
    }

    /** As it leaves a database in which it has this version. An earlier original one stays. */
    public Item leavingAt(long version) {
      return originalVersion == 0 ? withOriginalVersion(version) : this;
    }

    /** Roughly, in memory. */
    public long bytes() {
      return 64 + Write.bytes(refs, body.length);
    }
  }

  /**
   * Adds objects to one copy, for the import that began at {@code tid}. It is answered once they
   * are durable. An id that is already loaded is passed over.
   *
   * @param lost those of the items whose body is lost, and is given as empty
   */
  @RequestId(value = 0x6949af443eff8c5bL, cost = Cost.PACED)
  public record Load(int partition, long tid, PackedItems items, IdSet lost)
      implements Request<Loaded> {}

  /**
   * Asks for some of an import's objects, ascending from an id. Only a copy with this count of
   * {@code objects} and this {@code digest} answers.
   */
  @RequestId(value = 0x0449b35fe77acbe0L, cost = Cost.PACED)
  public record GetLinks(int partition, long tid, long objects, long from, @Since(5) long digest)
      implements Request<Links> {}

  /** Objects, and all that they refer to. {@code next} is where to go on, or -1 at the end. */
  public record Links(IdSet objects, IdSet referenced, long next) {}

  /**
   * How many objects the copy holds durably.
   *
   * @param differing the request's ids that it had loaded already, with other content, and one such
   *     id of any earlier request
   * @param digest see {@link Totals#importDigest}; 0 if the copy keeps none
   */
  public record Loaded(long objects, IdSet differing, @Since(5) long digest) {}

  /** One of {@code count} equal shares of the blocks of ids, so that several calls can be open. */
  public record Stripe(int number, int count) {
    public static final Stripe ALL = new Stripe(0, 1);

    public static Stripe of(long id, int count) {
      return new Stripe(Math.floorMod(HashCommon.murmurHash3(Ids.block(id)), count), count);
    }

    public boolean has(long id) {
      return of(id, count).number == number;
    }
  }

  /**
   * Asks for objects as they were at a TID, less what has died since, ascending from an id. While
   * that TID is inside the window, only reclaimed objects have died. Later, so have versions that
   * were replaced.
   *
   * @param after leaves out the versions that are not newer than this TID
   * @param repaired whether to wait for sound bodies. Otherwise a damaged one comes as it is
   * @param onlySmall whether the answer ends before an object that is larger than a usual answer,
   *     even if it is then empty. Otherwise such an object comes alone
   */
  @RequestId(value = 0xe6fb6863ad603640L, cost = Cost.READ)
  public record GetObjects(
      int partition,
      long after,
      long at,
      Stripe stripe,
      long from,
      boolean repaired,
      boolean onlySmall)
      implements Request<Objects> {
    public GetObjects(
        int partition, long after, long at, Stripe stripe, long from, boolean repaired) {
      this(partition, after, at, stripe, from, repaired, false);
    }
  }

  /** {@code checksum} is the CRC-32C that the body was committed with. Backups store this. */
  public record Version(Item item, long version, int checksum) {
    /** The object as another database is to get it. */
    public Item forExport() {
      return item.leavingAt(version);
    }

    /**
     * Whether an answer with these versions and lost objects gives this one's body as lost. An
     * object may also have a version there that was written as empty, with a checksum of 0.
     */
    public boolean isLost(List<Version> versions, IdSet lost) {
      long id = item.id();
      return lost.contains(id)
          && isEmpty()
          && (checksum != 0
              || versions.stream()
                  .noneMatch(it -> it.item.id() == id && it.isEmpty() && it.checksum != 0));
    }

    private boolean isEmpty() {
      return item.body().length == 0;
    }
  }

  /**
   * Some of a partition's objects, or none.
   *
   * @param next where to go on, or -1 at the end
   * @param position where in the log the copy was
   * @param lost those whose body is damaged in every copy. If repaired, it is given as empty
   */
  public record Objects(List<Version> versions, long next, Position position, IdSet lost) {}

  /**
   * Asks a copy that has reached {@code need} which objects have been written after a TID,
   * ascending from an id.
   */
  @RequestId(value = 0xf98e32dfdf8cb533L, cost = Cost.PACED)
  public record GetChanged(int partition, long need, long after, long from)
      implements Request<Changed> {}

  /** {@code next} is where to go on, or -1 at the end. */
  public record Changed(IdSet ids, long next, Position position) {}

  /**
   * Asks for the version that each commit gave an object. Each object's TIDs ascend. If they stand
   * together, edits of a wide list cost little.
   */
  @RequestId(value = 0xe303bc3ee30bb995L, cost = Cost.READ)
  public record GetWritten(int partition, long[] ids, long[] tids) implements Request<Written> {}

  /**
   * The first {@code answered} of them, in order, less those that have died.
   *
   * @param edits those that are not among the {@code versions}, in order
   * @param lost as in {@link Objects}
   */
  public record Written(
      List<Version> versions, List<Edit> edits, int answered, Position position, IdSet lost) {}

  /**
   * A version that is given as a change of the one before it, and has the same body.
   *
   * @param base the index of the whole version from which this and the earlier such edits lead to
   *     it
   */
  public record Edit(int base, long version, OldList.Change change) {}

  /**
   * Asks a copy that has reached {@code need} for the versions from up to a TID that have been
   * replaced and may still be wanted, ascending from a key.
   *
   * @param since the caller has the versions that were replaced by this TID, and the bodies of all
   *     that were written by it. Those bodies are given as empty
   * @param onlySmall as in {@link GetObjects}
   */
  @RequestId(value = 0x51541ad910514467L, cost = Cost.READ)
  public record GetOldVersions(
      int partition, long need, long since, long at, Stripe stripe, byte[] from, boolean onlySmall)
      implements Request<OldVersions> {}

  /**
   * A replaced version, with its references as its row has them.
   *
   * @param endedMs its window did not end before this time of the log's clock; 0 if that is unknown
   */
  public record OldVersion(
      long id,
      long version,
      long replacedAt,
      OldList refs,
      int checksum,
      byte[] body,
      @Since(5) long originalVersion,
      @Since(6) boolean isPlain,
      @Since(6) long endedMs) {}

  /** {@code next} is empty at the end. */
  public record OldVersions(List<OldVersion> versions, byte[] next, Position position) {}

  /** The lowest of the ids that were reclaimed by a marker, from a block's start on. */
  @RequestId(value = 0x9b03ed7cb6501358L, cost = Cost.PACED)
  public record GetReclaimed(int partition, long marker, long from) implements Request<Gone> {}

  /** Whole blocks; none at the end. */
  public record Gone(IdSet ids) {}
}
