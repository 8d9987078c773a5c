package winnow.collector.index.sort;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import winnow.model.codec.Decoder;
import winnow.model.codec.Encoder;
import winnow.runtime.DataFile;

/**
 * Takes references in any order, and gives them back ascending by target and then by referrer. It
 * writes sorted runs to a file, and merges them with one frame of each in memory. It blocks.
 */
public final class EdgeSorter {
  /** A sorted run, positioned on its lowest reference that has not been given back. */
  private static final class Run implements Comparable<Run> {
    final Spool frames;
    Decoder frame = new Decoder(new byte[0]);
    long target;
    long referrer;

    Run(Spool frames) {
      this.frames = frames;
    }

    boolean advance() {
      if (frame.remaining() == 0) {
        if (frames.isEmpty()) {
          return false;
        }
        frame = new Decoder(frames.remove());
      }
      target += frame.number();
      referrer += frame.signed();
      return true;
    }

    @Override
    public int compareTo(Run other) {
      return target == other.target
          ? Long.compare(referrer, other.referrer)
          : Long.compare(target, other.target);
    }
  }

  private final DataFile scratch;
  private final int runEdges;
  private final int frameEdges;
  private final LongArrayList targets = new LongArrayList();
  private final LongArrayList referrers = new LongArrayList();
  private final ObjectHeapPriorityQueue<Run> runs = new ObjectHeapPriorityQueue<>();

  public EdgeSorter(DataFile scratch, int runEdges, int frameEdges) {
    this.scratch = scratch;
    this.runEdges = runEdges;
    this.frameEdges = frameEdges;
  }

  public void add(long target, long referrer) {
    targets.add(target);
    referrers.add(referrer);
    if (targets.size() == runEdges) {
      endRun();
    }
  }

  /** Makes all that was added so far visible to the methods below. */
  public void endRun() {
    if (targets.isEmpty()) {
      return;
    }
    long[] to = targets.elements();
    long[] from = referrers.elements();
    PairSort.sort(to, from, targets.size());
    Run run = new Run(new Spool(scratch));
    for (int i = 0; i < targets.size(); ) {
      Encoder frame = new Encoder(frameEdges * Long.BYTES);
      for (int end = Math.min(i + frameEdges, targets.size()); i < end; i++) {
        frame.number(i == 0 ? to[0] : to[i] - to[i - 1]);
        frame.signed(i == 0 ? from[0] : from[i] - from[i - 1]);
      }
      run.frames.add(frame.toArray());
    }
    targets.clear();
    referrers.clear();
    run.advance();
    runs.enqueue(run);
  }

  public boolean isEmpty() {
    return runs.isEmpty();
  }

  /** The target of the lowest reference. */
  public long target() {
    return runs.first().target;
  }

  /** Removes the lowest reference, and returns its referrer. */
  public long remove() {
    Run run = runs.first();
    long referrer = run.referrer;
    if (run.advance()) {
      runs.changed();
    } else {
      runs.dequeue();
    }
    return referrer;
  }
}
