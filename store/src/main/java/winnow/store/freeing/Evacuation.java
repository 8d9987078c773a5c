package winnow.store.freeing;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import winnow.model.message.Heartbeat;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.store.Contents;
import winnow.store.Metering.Job;
import winnow.store.ObjectsAhead;
import winnow.store.StoreTuning;
import winnow.store.objects.Body;
import winnow.store.objects.Header;
import winnow.store.objects.HeaderPage;
import winnow.store.segments.Ranges;
import winnow.store.segments.RegionMap;
import winnow.store.segments.SegmentFiles;

/**
 * Keeps the number of files in proportion to the live bytes. A segment lasts as long as one of its
 * bodies does, so years of churn would leave a file for every few survivors. Once sparse segments
 * outnumber the others, their bodies are appended again, and the old ones die like any others.
 *
 * <p>Only headers say whose a body is, so it reads them all. It saves no progress of its own.
 */
public final class Evacuation {
  private static final long PAUSE_MS = 600_000;
  private static final long SPARSE_BYTES = SegmentFiles.SEGMENT_BYTES / 8;
  private static final int PAGES_A_SLICE = 256;

  private final Replica replica;
  private final Contents contents;
  private final StoreTuning tuning;
  private final LongAdder evacuated;

  public Evacuation(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    tuning = contents.tuning();
    evacuated = replica.counters().get("store_evacuated_bytes");
  }

  public void start() {
    replica.loop().after(PAUSE_MS, () -> replica.loop().repeat(PAUSE_MS, this::turn));
  }

  private void turn() {
    long full = contents.segments().written() / SegmentFiles.SEGMENT_BYTES;
    long[] segments = contents.space().segmentsBelow(full).toArray();
    LongSet sparse = new LongOpenHashSet();
    for (long segment : segments) {
      replica.paceBriefly(-Replica.LAZY_MS);
      replica.rows().readAhead(RegionMap.regionsOf(segment).toArray(), contents.space()::region);
      if (contents.space().liveBytes(segment) < SPARSE_BYTES) {
        sparse.add(segment);
      }
    }
    int dense = segments.length - sparse.size();
    if (sparse.size() >= Math.max(tuning.cleaning().sparseSegments(), dense)) {
      for (long from = 0; from >= 0 && hasRoom(); ) {
        from = evacuateSome(sparse, from);
      }
    }
  }

  /** It appends bodies and rewrites pages before anything comes back, and can wait for ever. */
  private boolean hasRoom() {
    return replica.disk().space() == Heartbeat.Space.AMPLE;
  }

  private long evacuateSome(LongSet sparse, long from) {
    new ObjectsAhead(replica, contents).pages(from, PAGES_A_SLICE);
    replica.pace(-Replica.LAZY_MS);
    return contents.metering().run(MemoryUse.BACKGROUND, () -> lookUp(sparse, from));
  }

  private Job<Long> lookUp(LongSet sparse, long from) {
    contents.headers().flush();
    List<Header> found = new ArrayList<>();
    long[] bytes = {0};
    long next =
        HeaderPage.walk(
            replica.rows(),
            from,
            _ -> true,
            PAGES_A_SLICE,
            header -> {
              if (liesIn(sparse, header.body()) && !isDoomed(header.id())) {
                found.add(header);
                bytes[0] += header.body().size();
              }
              return bytes[0] < tuning.checking().bytesASlice();
            });
    return new Job<>(
        bytes[0],
        () -> {
          appendAgain(found);
          return next;
        });
  }

  private void appendAgain(List<Header> found) {
    byte[][] bodies = contents.segments().read(found.stream().map(Header::body).toList());
    Ranges.Builder left = new Ranges.Builder();
    for (int i = 0; i < bodies.length; i++) {
      Header header = found.get(i);
      if (header.body().matches(bodies[i]) && isStillTheNewest(header) && !isDoomed(header.id())) {
        contents.headers().move(header, contents.segments().append(bodies[i]));
        left.add(header.body().address(), header.body().end());
        evacuated.add(bodies[i].length);
      }
    }
    contents.deaths().add(left.build(), replica.time().clockMs());
    if (!found.isEmpty()) {
      replica.awaitSaved();
    }
  }

  private static boolean liesIn(LongSet segments, Body body) {
    return body.size() > 0
        && (segments.contains(body.address() / SegmentFiles.SEGMENT_BYTES)
            || segments.contains((body.end() - 1) / SegmentFiles.SEGMENT_BYTES));
  }

  private boolean isStillTheNewest(Header header) {
    Header newest = contents.headers().get(header.id());
    return newest != null && newest.version() == header.version();
  }

  /** A {@link Plan} may have its address, and would not erase the body at another. */
  private boolean isDoomed(long id) {
    return replica.reclaimed().contains(id)
        || replica.reclaimed().openSets().stream().anyMatch(set -> set.condemned().contains(id));
  }
}
