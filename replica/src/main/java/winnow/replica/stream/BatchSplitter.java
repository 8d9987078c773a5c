package winnow.replica.stream;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import winnow.model.IdSet;
import winnow.model.codec.Codec;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.model.codec.Malformed;
import winnow.model.codec.StoredSchema;
import winnow.model.log.Batch;
import winnow.model.log.CollectorRecord;
import winnow.model.log.Commit;
import winnow.model.log.CommitPart;
import winnow.model.log.Entry;
import winnow.model.log.LedgerRecord;
import winnow.model.log.Notice;
import winnow.model.log.Replayed;
import winnow.model.log.SweepRecord;
import winnow.replica.ReplicaKind;
import winnow.replica.stream.StreamCalls.Piece;

/** How a batch is divided among one role's partitions, and put together again for one of them. */
public final class BatchSplitter<S> {
  private static final int SHARE = 0;
  private static final int SWEEP = 1;
  private static final int NOTICE = 2;
  private static final int[] NO_PARTITIONS = {};
  private static final Codec<SweepRecord> SWEEPS = Codec.of(SweepRecord.class);
  private static final Codec<Notice> NOTICES = Codec.of(Notice.class);

  /** Takes one partition's records, in TID order. */
  public interface Receiver<S> {
    /** Tells the encoded size of the share or sweep's record that comes next. */
    default void expect(int bytes) {}

    void share(long tid, S share);

    /** The record names only the partition's own ids. */
    void sweep(long tid, SweepRecord record);

    void notice(long tid, Notice notice);
  }

  private final ReplicaKind<S> kind;
  private final Codec<S> shares;

  public BatchSplitter(ReplicaKind<S> kind) {
    this.kind = kind;
    this.shares = Codec.of(kind.shareType());
  }

  /** The batch's pieces, by ascending partition. A pure function. */
  List<Piece> split(Batch batch, int partitions) {
    Cutter cutter = new Cutter(partitions);
    batch.entries().forEach(cutter::cut);
    List<Piece> pieces = new ArrayList<>(cutter.encoders.size());
    cutter.encoders.forEach((partition, out) -> pieces.add(new Piece(partition, out.toArray())));
    return pieces;
  }

  /** Delivers the partition's records after {@code position}, merged with the notices. */
  public void deliver(List<Piece> pieces, int partition, long position, Receiver<S> receiver) {
    Cursor own = new Cursor(pieces, partition);
    Cursor notices = new Cursor(pieces, Piece.NOTICES);
    while (own.tid != Cursor.END || notices.tid != Cursor.END) {
      Cursor next = own.tid < notices.tid ? own : notices;
      long tid = next.tid;
      boolean fresh = tid > position;
      int before = next.in.remaining();
      int type = (int) next.in.number();
      switch (type) {
        case SHARE -> {
          S share = shares.read(next.in);
          if (fresh) {
            receiver.expect(before - next.in.remaining());
            receiver.share(tid, share);
          }
        }
        case SWEEP -> {
          SweepRecord record = SWEEPS.read(next.in);
          if (fresh) {
            receiver.expect(before - next.in.remaining());
            receiver.sweep(tid, record);
          }
        }
        case NOTICE -> {
          Notice notice = NOTICES.read(next.in);
          if (fresh) {
            receiver.notice(tid, notice);
          }
        }
        default ->
            throw new Malformed(
                "the stream holds a record of type " + type + "; upgrade this node");
      }
      next.advance();
    }
  }

  private final class Cutter implements ReplicaKind.Shares<S> {
    final int schema = StoredSchema.get();
    final int partitions;
    final NavigableMap<Integer, Encoder> encoders = new TreeMap<>();
    long entryTid;

    Cutter(int partitions) {
      this.partitions = partitions;
    }

    @Override
    public int schema() {
      return schema;
    }

    @Override
    public void add(int partition, S share) {
      shares.write(begin(partition, entryTid, SHARE), share);
    }

    void cut(Entry entry) {
      long tid = entry.tid();
      entryTid = tid;
      switch (entry.record()) {
        case Commit _, CommitPart _, Replayed _, CollectorRecord _ ->
            kind.split(entry.record(), partitions, this);
        case Notice notice -> NOTICES.write(begin(Piece.NOTICES, tid, NOTICE), notice);
        case SweepRecord record -> addSweep(tid, record);
        case LedgerRecord _ -> {}
      }
    }

    private void addSweep(long tid, SweepRecord record) {
      BiConsumer<Integer, SweepRecord> out =
          (partition, share) -> SWEEPS.write(begin(partition, tid, SWEEP), share);
      switch (record) {
        case SweepRecord.Condemn(long sweep, IdSet ids, long horizon) ->
            ids.byPartition(partitions)
                .forEach((at, own) -> out.accept(at, new SweepRecord.Condemn(sweep, own, horizon)));
        case SweepRecord.Spare(long sweep, IdSet ids) ->
            ids.byPartition(partitions)
                .forEach((at, own) -> out.accept(at, new SweepRecord.Spare(sweep, own)));
        case SweepRecord.Execute(
                long sweep,
                long objects,
                long bytes,
                int[] holders,
                boolean lazy) -> {
          for (int at : holders) {
            out.accept(at, new SweepRecord.Execute(sweep, objects, bytes, NO_PARTITIONS, lazy));
          }
        }
        case SweepRecord.Close close -> {
          var bare =
              new SweepRecord.Close(
                  close.sweep(),
                  close.horizon(),
                  close.objects(),
                  close.dueMs(),
                  NO_PARTITIONS,
                  close.handover().forOthers());
          for (int at : close.partitions()) {
            out.accept(at, at == close.handover().owner() ? close : bare);
          }
        }
        case SweepRecord.End(long sweep, int[] holders) -> {
          for (int at : holders) {
            out.accept(at, new SweepRecord.End(sweep, NO_PARTITIONS));
          }
        }
        case SweepRecord.Seal _, SweepRecord.Unseal _ -> {}
      }
    }

    private Encoder begin(int partition, long tid, int type) {
      return encoders
          .computeIfAbsent(partition, _ -> new Encoder().writeSchema(schema))
          .number(tid)
          .number(type);
    }
  }

  /** Stands just after the TID of a record, in the pieces of one partition. */
  private static final class Cursor {
    static final long END = Long.MAX_VALUE;
    private static final byte[] NOTHING = {};

    final Iterator<Piece> pieces;
    final int partition;
    Decoder in = new Decoder(NOTHING);
    long tid;

    Cursor(List<Piece> pieces, int partition) {
      this.pieces = pieces.iterator();
      this.partition = partition;
      advance();
    }

    void advance() {
      while (in.remaining() == 0 && pieces.hasNext()) {
        Piece piece = pieces.next();
        if (piece.partition() == partition) {
          in = new Decoder(piece.bytes()).readSchema("a piece of the log");
        }
      }
      tid = in.remaining() == 0 ? END : in.number();
    }
  }
}
