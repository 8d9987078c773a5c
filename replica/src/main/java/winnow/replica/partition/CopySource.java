package winnow.replica.partition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.replica.partition.CopyCalls.Extent;
import winnow.runtime.DataFile;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Network;
import winnow.runtime.RowPage;
import winnow.runtime.Unavailable;

/**
 * Lets peers copy a replica while it goes on working.
 *
 * <p>The rows come from a snapshot. The files are read later and may have grown, but from before
 * the snapshot until the copy ends nothing in them is freed. So the peer gets what a crash at the
 * snapshot could have left here.
 */
final class CopySource {
  private static final int PAGE = DataFile.PAGE_BYTES;
  private static final byte[] ZEROS = new byte[PAGE];
  private static final int ROW_PAGE_BYTES = 512 << 10;
  private static final int READ_BYTES = 256 << 10;
  private static final int PART_BYTES = 4 << 20;
  private static final int PART_SPAN_BYTES = 32 << 20;

  private final Replica replica;
  private final Saver saver;
  private final Leases leases;

  CopySource(Replica replica, Saver saver) {
    this.replica = replica;
    this.saver = saver;
    this.leases = new Leases(replica.loop(), CopyCalls.LEASE_MS);
  }

  void serve() {
    Network network = replica.network();
    int partition = replica.partition();
    network.serve(CopyCalls.Begin.class, partition, this::begin);
    network.serve(CopyCalls.ReadRows.class, partition, this::readRows);
    network.serve(CopyCalls.ReadFile.class, partition, this::readFile);
    network.serve(
        CopyCalls.End.class,
        partition,
        end -> {
          leases.release(end.copy());
          return new Request.Done();
        });
  }

  boolean isActive() {
    return !leases.isEmpty();
  }

  void expire() {
    leases.expire();
  }

  private CopyCalls.Offer begin(CopyCalls.Begin request) {
    leases.addIfAbsent(request.copy(), saver::snapshot);
    return whileLeased(
        request.copy(),
        rows -> {
          List<CopyCalls.File> files = new ArrayList<>();
          for (String name : replica.disk().list(replica.filesFolder())) {
            try (DataFile file = open(name)) {
              files.add(new CopyCalls.File(name, file.size()));
            }
          }
          return new CopyCalls.Offer(Objects.requireNonNull(rows.get(Bookmark.key())), files);
        });
  }

  private RowPage readRows(CopyCalls.ReadRows request) {
    return whileLeased(request.copy(), rows -> RowPage.read(rows, request.from(), ROW_PAGE_BYTES));
  }

  private CopyCalls.FilePart readFile(CopyCalls.ReadFile request) {
    return whileLeased(
        request.copy(),
        _ -> {
          // Only a file that was already being deleted can be missing, and no row names it.
          if (!replica.disk().list(replica.filesFolder()).contains(request.name())) {
            return new CopyCalls.FilePart(List.of(), request.end());
          }
          try (DataFile file = open(request.name())) {
            return part(file, request.offset(), request.end());
          }
        });
  }

  /** Reads on through holes, which are most of a file whose objects die young. */
  private static CopyCalls.FilePart part(DataFile file, long offset, long end) {
    List<Extent> extents = new ArrayList<>();
    long next = offset;
    for (int found = 0; found < PART_BYTES && next < Math.min(end, offset + PART_SPAN_BYTES); ) {
      int length = (int) Math.min(end - next, READ_BYTES);
      for (Extent extent : extents(file.read(next, length), next, next + length == end)) {
        extents.add(extent);
        found += extent.bytes().length;
      }
      next += length;
    }
    return new CopyCalls.FilePart(extents, next);
  }

  /** The runs of pages that are not all zeros. A file's last page is kept, for the file's size. */
  private static List<Extent> extents(byte[] bytes, long offset, boolean endsFile) {
    List<Extent> extents = new ArrayList<>();
    int start = 0;
    for (int at = 0; at < bytes.length; at += PAGE) {
      int end = Math.min(at + PAGE, bytes.length);
      boolean last = end == bytes.length;
      boolean hole = Arrays.equals(bytes, at, end, ZEROS, 0, end - at) && !(last && endsFile);
      if (hole || last) {
        int runEnd = hole ? at : end;
        if (runEnd > start) {
          extents.add(new Extent(offset + start, Arrays.copyOfRange(bytes, start, runEnd)));
        }
        start = end;
      }
    }
    return extents;
  }

  /** What was read counts only if the lease, and so the pin on the files, held throughout. */
  private <T> T whileLeased(long copy, Function<KeyValueReader, T> read) {
    replica.pace(0);
    KeyValueReader rows = leases.renew(copy);
    T result = replica.loop().offload(() -> read.apply(rows)).await();
    if (!rows.equals(leases.renew(copy))) {
      throw new Unavailable("the copy's lease ran out");
    }
    return result;
  }

  private DataFile open(String name) {
    return replica.disk().openFile(replica.filesFolder() + "/" + name);
  }
}
