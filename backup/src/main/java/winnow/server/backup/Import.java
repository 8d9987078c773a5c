package winnow.server.backup;

import winnow.model.IdSet;

/** The part of {@link winnow.backup.Import} that is for users' programs. It describes the calls. */
public final class Import {
  private final winnow.backup.Import load;

  private Import(winnow.backup.Import load) {
    this.load = load;
  }

  public static Import begin(Visit cluster, long load, long aboveTid) {
    return new Import(winnow.backup.Import.begin(cluster.client, load, aboveTid));
  }

  public long tid() {
    return load.tid();
  }

  public Writer writer() {
    return new Writer();
  }

  public void finish(long objects, long nextId, IdSet reclaimed) {
    load.finish(objects, nextId, reclaimed);
  }

  /** For one thread. */
  public final class Writer {
    private final winnow.backup.Import.Writer writer = load.writer();

    private Writer() {}

    public void add(long id, long[] refs, byte[] body) {
      writer.add(id, refs, body);
    }

    public void flush() {
      writer.flush();
    }
  }
}
