package winnow.replica.partition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import winnow.model.message.Request;
import winnow.replica.CopySizes;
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
 * snapshot could have left here. That includes any damage, and a page that cannot be read is sent
 * as a hole: the new copy checks every body against its rows before it counts.
 */
final class CopySource {
  private static final int PAGE = DataFile.PAGE_BYTES;
  private static final byte[] ZEROS = new byte[PAGE];

  private final Replica replica;
  private final Saver saver;
  private final Leases leases;
  private final CopySizes sizes;

  CopySource(Replica replica, Saver saver) {
    this.sizes = replica.tuning(CopySizes.STANDARD);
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
            files.add(new CopyCalls.File(name, replica.disk().size(path(name))));
          }
          return new CopyCalls.Offer(Objects.requireNonNull(rows.get(Bookmark.key())), files);
        });
  }

  private RowPage readRows(CopyCalls.ReadRows request) {
    return whileLeased(
        request.copy(), rows -> RowPage.read(rows, request.from(), sizes.rowBytes()));
  }

  private CopyCalls.FilePart readFile(CopyCalls.ReadFile request) {
    return whileLeased(
        request.copy(),
        _ -> {
          // A file that was already being deleted is missing now, and no row names it.
          if (replica.disk().size(path(request.name())) == 0) {
            return new CopyCalls.FilePart(List.of(), request.end());
          }
          try (DataFile file = replica.disk().openFile(path(request.name()))) {
            return part(file, request.offset(), request.end());
          }
        });
  }

  /** Reads on through holes, which are most of a file whose objects die young. */
  private CopyCalls.FilePart part(DataFile file, long offset, long end) {
    List<Extent> extents = new ArrayList<>();
    long next = offset;
    for (int found = 0;
        found < sizes.partBytes() && next < Math.min(end, offset + sizes.spanBytes()); ) {
      int length = (int) Math.min(end - next, sizes.readBytes());
      byte[] bytes = file.readOrZeros(next, length, _ -> {});
      for (Extent extent : extents(bytes, next, next + length == end)) {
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

  private String path(String name) {
    return replica.filesFolder() + "/" + name;
  }
}
