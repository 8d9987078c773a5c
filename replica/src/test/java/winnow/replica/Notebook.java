package winnow.replica;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.Role;
import winnow.model.log.Commit;
import winnow.model.log.LogRecord;
import winnow.model.log.Notice;
import winnow.model.log.Write;
import winnow.model.message.Request;
import winnow.runtime.Damaged;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;

/**
 * A small role for tests. Each body is a row. It also counts the writes it applies, so that a
 * record applied twice, or never, shows.
 */
final class Notebook implements PartitionState<Notebook.Share> {

  private static final byte[] COUNT = Keys.of('c');

  record Share(List<Write> writes) {}

  /** Answers with all that the copy holds, after pausing for so long. */
  record Read(int partition, long need, long pauseMs) implements Request<Contents> {}

  /** The same, for a caller that expects it to be quick. */
  record Glance(int partition, long pauseMs) implements Request<Contents> {
    @Override
    public boolean brief() {
      return true;
    }
  }

  record Contents(long writes, IdSet live, IdSet reclaimed) {}

  static final class Kind implements ReplicaKind<Share> {
    final Map<Integer, Replica> opened = new TreeMap<>();

    @Override
    public Role role() {
      return Role.STORE;
    }

    @Override
    public Class<Share> shareType() {
      return Share.class;
    }

    @Override
    public void split(LogRecord record, int partitions, Shares<Share> shares) {
      ((Commit) record)
          .writes().stream()
              .collect(
                  Collectors.groupingBy(
                      write -> Ids.partition(write.id(), partitions),
                      TreeMap::new,
                      Collectors.toList()))
              .forEach((partition, writes) -> shares.add(partition, new Share(writes)));
    }

    @Override
    public PartitionState<Share> open(Replica replica) {
      opened.put(replica.partition(), replica);
      return new Notebook(replica);
    }
  }

  private final Replica replica;
  private final Rows rows;

  private long writes;

  private Notebook(Replica replica) {
    this.replica = replica;
    this.rows = replica.rows();
    byte[] count = rows.get(COUNT);
    this.writes = count == null ? 0 : Keys.number(count, 0);

    replica.network().serve(Read.class, replica.partition(), this::read);
    replica
        .network()
        .serve(
            Glance.class,
            replica.partition(),
            glance -> read(new Read(glance.partition(), 0, glance.pauseMs())));
  }

  static byte[] bodyOf(long id) {
    return Keys.of('b', id);
  }

  static IdSet idsIn(KeyValueReader rows, char kind) {
    IdSet ids = new IdSet();
    try (KeyValueReader.Scan scan = rows.scan(Keys.of(kind), Keys.after(kind))) {
      while (scan.next()) {
        ids.add(Keys.number(scan.key(), 0));
      }
    }
    return ids;
  }

  @Override
  public Piece<Share> nextPiece(long tid, Share share) {
    if (share.writes().stream().noneMatch(Notebook::isHeavy)) {
      return new Piece<>(share, true);
    }
    List<Write> left =
        share.writes().stream().filter(it -> rows.get(Keys.of('o', it.id())) == null).toList();
    return new Piece<>(new Share(left.subList(0, 1)), left.size() == 1);
  }

  /** A write with references stands for one that expands far. */
  private static boolean isHeavy(Write write) {
    return write.refs().length > 0;
  }

  @Override
  public void apply(long tid, Share share) {
    for (Write write : share.writes()) {
      rows.put(Keys.of('o', write.id()), write.body());
      writes++;
    }
  }

  @Override
  public void notice(long tid, Notice notice) {}

  @Override
  public void reclaim(long tid, long clockMs, IdSet ids) {
    ids.forEach(
        id -> {
          rows.delete(Keys.of('o', id));
          rows.put(Keys.of('g', id), new byte[0]);
        });
  }

  @Override
  public Runnable flush() {
    rows.put(COUNT, Keys.of('n', writes));
    return () -> {};
  }

  @Override
  public long settledMs() {
    return replica.time().clockMs();
  }

  @Override
  public void close() {}

  private Contents read(Read request) {
    replica.awaitPosition(request.need());
    if (request.pauseMs() > 0) {
      replica.loop().sleep(request.pauseMs());
    }
    IdSet live = idsIn(rows, 'o');
    live.forEach(
        id -> {
          if (!Arrays.equals(rows.get(Keys.of('o', id)), bodyOf(id))) {
            throw new Damaged("the body of " + id + " is wrong");
          }
        });
    IdSet everKnown = idsIn(rows, 'g');
    everKnown.addAll(live);
    return new Contents(writes, live, replica.reclaimed().among(everKnown));
  }
}
