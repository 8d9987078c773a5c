package winnow.testkit.bench;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import winnow.client.WinnowClient;
import winnow.testkit.Parallel;
import winnow.testkit.Time;
import winnow.testkit.editorial.Editors;
import winnow.testkit.editorial.Pace;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.Part;
import winnow.v1.ReferrersRequest;
import winnow.v1.StoredObject;

/** The editorial load alone, and beside 50 MB a second of attachments that nothing links. */
final class Uploads implements Part {
  private static final int ATTACHMENT_MIB = 8;
  private static final long BYTES_A_SECOND = 50_000_000;
  private static final int UPLOADERS = 4;

  private final Bench bench;
  private final byte[] content = new byte[ATTACHMENT_MIB << 20];
  private final LongArrayList objects = new LongArrayList();
  private long bytes;

  private Uploads(Bench bench) {
    this.bench = bench;
    bench.random().nextBytes(content);
  }

  static void run(Bench bench) {
    Uploads uploads = bench.site().add(new Uploads(bench));
    try (Editors editors =
        bench.startEditors(bench.loadLibrary(), Pace.everyday(bench.settings().rate()))) {
      Load alone = bench.measure(editors);
      alone.reportBriefly(bench.report(), "alone");
      alone.reportCpu(bench.report(), "alone");
      bench.measure(editors, () -> uploads.uploadFor(bench.settings().warmUp().dividedBy(4)));
      long before = uploads.bytes;
      Load beside = bench.measure(editors, () -> uploads.uploadFor(bench.settings().duration()));
      beside.reportBriefly(bench.report(), "beside uploads");
      bench
          .report()
          .figure("uploaded_mb_per_s", (uploads.bytes - before) / 1e6 / beside.phase().seconds());
      bench.report().figure("p99_ms", alone.p99());
      bench.report().figure("p99_beside_ms", beside.p99());
    }
  }

  private void uploadFor(Duration duration) {
    long end = System.nanoTime() + duration.toNanos();
    long gap = content.length * 1_000_000_000L / BYTES_A_SECOND;
    var next = new AtomicLong(System.nanoTime());
    Parallel.each(
        UPLOADERS,
        UPLOADERS,
        _ -> {
          for (long due = next.getAndAdd(gap);
              Math.max(due, System.nanoTime()) < end;
              due = next.getAndAdd(gap)) {
            Time.sleepUntil(due);
            upload();
          }
        });
  }

  private void upload() {
    WinnowClient client = bench.cluster().client();
    try {
      StoredObject manifest =
          client.read(client.attachments().write(new ByteArrayInputStream(content)));
      // A slow upload keeps itself alive with empty objects that refer to it.
      var referrers =
          client.referrers(ReferrersRequest.newBuilder().setId(manifest.getId()).build());
      synchronized (objects) {
        objects.addAll(referrers.getReferrersList());
        objects.add(manifest.getId());
        objects.addAll(manifest.getRefsList());
        bytes += content.length + manifest.getData().size();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public Census census() {
    return new Census(0, 0, objects.size(), bytes);
  }

  @Override
  public void check() {
    bench.session().expectDead(objects.toLongArray());
  }
}
