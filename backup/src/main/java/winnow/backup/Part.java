package winnow.backup;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import winnow.model.codec.Tag;
import winnow.model.message.Safeguards;
import winnow.store.BulkCalls;

/** One record of an import or export file. A change here changes the binary format. */
sealed interface Part {
  /** Comes first in an export, and makes its import a restore. */
  @Tag(0)
  record Start(long tid, long nextId) implements Part {}

  @Tag(1)
  record Stored(BulkCalls.Item item) implements Part {}

  /** Consecutive ids that were reclaimed. */
  @Tag(2)
  record Gone(long first, long count) implements Part {}

  /** Comes last in an export, so that one which was cut short is noticed. */
  @Tag(3)
  record End(long objects) implements Part {}

  /** The end of an export since version 2, with the sum of all other records' digests. */
  @Tag(4)
  record EndWithDigest(long objects, long sum) implements Part {}

  /**
   * Moves an export on to a later TID. An id that comes again after this, as an object or as
   * reclaimed, replaces its earlier object.
   */
  @Tag(5)
  record Later(long tid, long nextId) implements Part {}

  /** An object whose body was damaged in every copy. */
  @Tag(6)
  record Lost(long id, long[] refs) implements Part {}

  /** The application had declared that its bodies hold ids. */
  @Tag(79)
  record BodiesHoldIds() implements Part {}

  /** The start of an export since version 4. A salvaged file has no settings, and a plain one. */
  @Tag(70)
  record StartWithSettings(Start start, Safeguards safeguards) implements Part {}

  /** The object that the record holds, if any. A lost body is given as empty. */
  default Optional<BulkCalls.Item> object() {
    return switch (this) {
      case Stored stored -> Optional.of(stored.item());
      case Lost lost -> Optional.of(new BulkCalls.Item(lost.id(), lost.refs(), new byte[0]));
      default -> Optional.empty();
    };
  }

  /** What a digest counts for in the sum, so that no record can move past a {@link Later}. */
  static long weighted(long digest, int latersSoFar) {
    return digest * (2L * latersSoFar + 1);
  }

  /**
   * The first 8 bytes of the SHA-256 of the record's kind and values. Their sum does not depend on
   * the file's form, its spelling or the order of the records between two {@link Later}s.
   */
  default long digest() {
    return switch (this) {
      case Start start -> digest(0, start.tid(), start.nextId(), new long[0], new byte[0]);
      case Stored(BulkCalls.Item item) -> {
        long plain = digest(1, item.id(), item.refs().length, item.refs(), item.body());
        yield item.originalVersion() == 0
            ? plain
            : digest(7, plain, item.originalVersion(), new long[0], new byte[0]);
      }
      case Lost lost -> digest(6, lost.id(), lost.refs().length, lost.refs(), new byte[0]);
      case Gone gone -> digest(2, gone.first(), gone.count(), new long[0], new byte[0]);
      case Later later -> digest(5, later.tid(), later.nextId(), new long[0], new byte[0]);
      case BodiesHoldIds _ -> digest(79, 0, 0, new long[0], new byte[0]);
      case StartWithSettings(Start start, Safeguards it) ->
          digest(
              70,
              start.tid(),
              start.nextId(),
              new long[] {it.graceMs()},
              it.sweepLimit().getBytes(StandardCharsets.UTF_8));
      case End _, EndWithDigest _ -> 0;
    };
  }

  private static long digest(long kind, long first, long second, long[] refs, byte[] body) {
    ByteBuffer numbers = ByteBuffer.allocate(Long.BYTES * (3 + refs.length));
    numbers.asLongBuffer().put(kind).put(first).put(second).put(refs);
    return Longs.fromByteArray(
        Hashing.sha256().newHasher().putBytes(numbers).putBytes(body).hash().asBytes());
  }
}
