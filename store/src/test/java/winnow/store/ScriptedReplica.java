package winnow.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import winnow.gate.OpenSet;
import winnow.gate.OpenSets;
import winnow.model.IdSet;
import winnow.model.Position;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.log.Notice;
import winnow.model.log.SweepRecord;
import winnow.model.message.Request;
import winnow.replica.Cluster;
import winnow.replica.MemoryUse;
import winnow.replica.PartitionState;
import winnow.replica.Reclaimed;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.replica.pacing.DiskWork;
import winnow.runtime.Counters;
import winnow.runtime.Disk;
import winnow.runtime.Heap;
import winnow.runtime.Host;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** The least that keeps a {@link Replica}'s promises to a store, fed by a {@link ScriptedLog}. */
final class ScriptedReplica implements Replica, Rows, Reclaimed, Cluster {
  static final String FILES = "files";
  static final String TABLE = "rows";
  private static final byte[] POSITION = Keys.of('P');

  final PartitionState<StoreKind.Writes> store;
  long mapsRead;
  boolean diskHeld;
  boolean neverIdle;
  long lastBriefOverdueMs;
  boolean stalled;
  boolean savesHeld;
  long memoryAsked;
  final Map<MemoryUse, Long> mostMemory = new EnumMap<>(MemoryUse.class);
  long turnMs = 1;

  private final Host host;
  private final Loop loop;
  private final Network network;
  private final ScriptedLog log;
  private final Topology topology;
  private final KeyValues table;
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private final IdSet reclaimed = new IdSet();
  private final OpenSets sets = new OpenSets();
  private Optional<OpenSet> lastSet = Optional.empty();
  private List<KeyValues.Change> unsaved = new ArrayList<>();
  private Promise<Boolean> nextSave = new Promise<>();
  private Notice.Tick time = Notice.Tick.START;
  private int position;

  ScriptedReplica(Host host, Loop loop, ScriptedLog log, Topology topology) {
    this.host = host;
    this.loop = loop;
    this.network = host.network(loop);
    this.log = log;
    this.topology = topology;
    table = host.disk().openKeyValues(TABLE);
    try (Scan saved = table.scan(POSITION, Keys.after(Rows.LAST_KIND))) {
      while (saved.next()) {
        rows.put(saved.key(), saved.value());
      }
    }
    int saved = rows.containsKey(POSITION) ? ByteBuffer.wrap(rows.get(POSITION)).getInt() : 0;
    while (position < saved) {
      advance();
    }
    store = new StoreKind().open(this);
    loop.repeat(10, this::follow);
    loop.repeat(300, this::save);
  }

  private ScriptedLog.Step advance() {
    ScriptedLog.Step step = log.steps.get(position++);
    if (step.tick() != null) {
      time = step.tick();
    } else if (step.reclaims() != null) {
      reclaimed.addAll(step.reclaims());
    }
    lastSet = Optional.ofNullable(step.sweep()).flatMap(record -> sets.apply(step.tid(), record));
    return step;
  }

  private void follow() {
    while (!stalled && position < log.position()) {
      ScriptedLog.Step step = advance();
      if (step.writes() != null) {
        store.apply(step.tid(), step.writes());
      } else if (step.tick() != null) {
        store.notice(step.tid(), step.tick());
      } else if (step.reclaims() != null) {
        store.reclaim(step.tid(), 1, step.reclaims());
      }
      if (step.sweep() instanceof SweepRecord.Close) {
        store.closed(lastSet.orElseThrow());
      } else if (step.sweep() instanceof SweepRecord.Execute
          || step.sweep() instanceof SweepRecord.End) {
        store.ended(lastSet.orElseThrow());
      }
    }
  }

  private void save() {
    if (savesHeld) {
      return;
    }
    Runnable first = store.flush();
    put(POSITION, ByteBuffer.allocate(4).putInt(position).array());
    List<KeyValues.Change> changes = unsaved;
    Promise<Boolean> saved = nextSave;
    unsaved = new ArrayList<>();
    nextSave = new Promise<>();
    loop.awaitOffloaded(first);
    loop.awaitOffloaded(() -> table.write(changes));
    saved.complete(true);
  }

  /** The kinds of row that the store holds, each as often as it has a row that is not empty. */
  String rowKinds() {
    return rows.tailMap(Keys.of('a')).keySet().stream()
        .filter(key -> key.length > 1 && rows.get(key).length > 0)
        .map(key -> Character.toString(key[0]))
        .collect(Collectors.joining());
  }

  @Override
  public byte[] get(byte[] key) {
    mapsRead += key[0] == Kinds.REGIONS ? 1 : 0;
    return rows.get(key);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
    unsaved.add(new KeyValues.Change(key, value));
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
    unsaved.add(new KeyValues.Change(key, null));
  }

  @Override
  public Scan scan(byte[] from, byte[] to) {
    Iterator<byte[]> keys = rows.subMap(from, to).keySet().iterator();
    return new Scan() {
      private byte[] key;

      @Override
      public boolean next() {
        key = keys.hasNext() ? keys.next() : null;
        return key != null;
      }

      @Override
      public byte[] key() {
        return key;
      }

      @Override
      public byte[] value() {
        return rows.get(key);
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void compact(byte[] from, byte[] to) {
    loop.awaitOffloaded(() -> table.compact(from, to));
  }

  @Override
  public Checkpoint checkpoint(long markerTid) {
    return new Checkpoint() {
      @Override
      public KeyValueReader rows() {
        return ScriptedReplica.this;
      }

      @Override
      public Reclaimed reclaimed() {
        return ScriptedReplica.this;
      }
    };
  }

  @Override
  public void releaseCheckpoint(long markerTid) {}

  @Override
  public void awaitPosition(long tid) {
    while (position < tid) {
      loop.sleep(1);
    }
  }

  @Override
  public void awaitSaved() {
    nextSave.await();
  }

  @Override
  public void pace(long overdueMs) {
    loop.sleep(turnMs);
  }

  @Override
  public void paceIdly() {
    do {
      pace(0);
    } while (neverIdle);
  }

  @Override
  public void paceBriefly(long overdueMs) {
    pace(overdueMs);
    lastBriefOverdueMs = overdueMs;
  }

  @Override
  public <T> T paceDisk(long overdueMs, DiskWork work, Supplier<T> slice) {
    do {
      pace(overdueMs);
    } while (diskHeld);
    return slice.get();
  }

  @Override
  public long roomForRows(long keptBytes) {
    return disk().freeBytes() - keptBytes;
  }

  @Override
  public <T> Promise<Boolean> readOffLoop(List<T> places, Consumer<List<T>> read) {
    return loop().startOffloaded(() -> read.accept(places));
  }

  @Override
  public boolean shouldHurry(long overdueMs) {
    return false;
  }

  @Override
  public void rewriteAlone(Runnable rewrite) {
    rewrite.run();
  }

  @Override
  public <T> T withMemory(MemoryUse use, long bytes, Supplier<T> answer) {
    memoryAsked += use == MemoryUse.ANSWERS ? bytes : 0;
    mostMemory.merge(use, bytes, Math::max);
    loop.sleep(1);
    return answer.get();
  }

  @Override
  public boolean contains(long id) {
    return reclaimed.contains(id);
  }

  @Override
  public boolean isFolded(long id) {
    return contains(id);
  }

  @Override
  public IdSet among(IdSet ids) {
    return reclaimed.and(ids);
  }

  @Override
  public IdSet from(long id, int maxBlocks) {
    return IdSet.of(java.util.Arrays.stream(reclaimed.toArray()).filter(it -> it >= id).toArray());
  }

  @Override
  public Optional<OpenSet> openSet(long sweep) {
    return sets.find(sweep);
  }

  @Override
  public List<OpenSet> unfolded() {
    return List.of();
  }

  @Override
  public Collection<OpenSet> openSets() {
    return sets.all();
  }

  @Override
  public Topology topology() {
    return topology;
  }

  @Override
  public <R> R askLedger(Request<R> request, long timeoutMillis) {
    throw new Unavailable("there is no ledger");
  }

  @Override
  public <R> R askCopy(Role role, Request<R> request, long timeoutMillis) {
    throw new Unavailable("a store names the copy that it asks");
  }

  @Override
  public int partition() {
    return 0;
  }

  @Override
  public void whenStopped(Runnable action) {}

  @Override
  public int partitions() {
    return 1;
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Cluster cluster() {
    return this;
  }

  @Override
  public <T extends Record> T tuning(T standard) {
    return host.tuning(standard);
  }

  @Override
  public Heap heap() {
    return host.heap();
  }

  @Override
  public Counters counters() {
    return host.counters();
  }

  @Override
  public Rows rows() {
    return this;
  }

  @Override
  public Disk disk() {
    return host.disk();
  }

  @Override
  public String filesFolder() {
    return FILES;
  }

  @Override
  public String rowsFolder() {
    return TABLE;
  }

  @Override
  public Optional<Filling> filling() {
    return Optional.empty();
  }

  @Override
  public Reclaimed reclaimed() {
    return this;
  }

  @Override
  public Position place() {
    return new Position(position(), 0);
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public Notice.Tick time() {
    return time;
  }

  @Override
  public boolean paused() {
    return false;
  }

  @Override
  public boolean isDamaged() {
    return false;
  }

  @Override
  public boolean isBehind() {
    return false;
  }

  @Override
  public boolean leads() {
    return false;
  }
}
