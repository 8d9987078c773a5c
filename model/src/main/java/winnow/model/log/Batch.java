package winnow.model.log;

import java.util.List;
import winnow.model.Position;
import winnow.model.codec.Codec;
import winnow.model.codec.Encoder;
import winnow.model.codec.StoredSchema;

/**
 * Entries that were replicated together.
 *
 * @param previous the TID before the first entry, or 0 at the log's start, so that a gap shows
 * @param entries none in a batch that only confirms the leader
 */
public record Batch(long previous, List<Entry> entries) {

  private static final Codec<Batch> CODEC = Codec.of(Batch.class);

  /** The log's position after this batch. */
  public long last() {
    return entries.isEmpty() ? previous : entries.getLast().tid();
  }

  /** The same, with its term. {@code before} is the position that the batch follows. */
  public Position end(Position before) {
    long term = before.term();
    for (Entry entry : entries) {
      if (entry.record() instanceof Notice.NewLeader leader && leader.term().id() != 0) {
        term = leader.term().id();
      }
    }
    return new Position(last(), term);
  }

  /**
   * The memory that its sets of ids take. Its encoded size says little about that: a million
   * consecutive ids take under 1 KB in the log, and 256 KB as a set.
   */
  public long setBytes() {
    long bytes = 0;
    for (Entry entry : entries) {
      bytes +=
          switch (entry.record()) {
            case SweepRecord.Condemn condemn -> condemn.ids().bytes();
            case SweepRecord.Spare spare -> spare.ids().bytes();
            case CollectorRecord.Suspect suspect -> suspect.ids().bytes();
            case JudgeRecord.Piece piece -> piece.setBytes();
            default -> 0;
          };
    }
    return bytes;
  }

  public boolean hasCommitInParts() {
    for (Entry entry : entries) {
      if (entry.record() instanceof Commit commit && commit.isInParts()) {
        return true;
      }
    }
    return false;
  }

  public byte[] encode() {
    Encoder out = new Encoder(4096).writeSchema(StoredSchema.get());
    CODEC.write(out, this);
    return out.toArray();
  }

  public static Batch decode(byte[] bytes) {
    return CODEC.decodeVersioned(bytes, "a record in the log");
  }

  /** The same batch, for readers that need only the graph. */
  public Batch withoutBodies() {
    return new Batch(
        previous,
        entries.stream()
            .map(
                entry ->
                    switch (entry.record()) {
                      case Commit commit -> new Entry(entry.tid(), commit.withoutBodies());
                      case CommitPart part -> new Entry(entry.tid(), part.withoutBodies());
                      case Replayed _ -> new Entry(entry.tid(), Replayed.NOTHING);
                      case LedgerRecord.Validated part ->
                          new Entry(entry.tid(), part.withoutContent());
                      case LedgerRecord.Prepared prepared ->
                          new Entry(entry.tid(), prepared.withoutBodies());
                      case LedgerRecord.Staged part -> new Entry(entry.tid(), part.withoutBodies());
                      default -> entry;
                    })
            .toList());
  }
}
