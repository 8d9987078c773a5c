package winnow.store;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.model.Member;
import winnow.model.Role;
import winnow.model.Topology;
import winnow.model.codec.Codec;
import winnow.model.message.Request;
import winnow.model.message.StoreCalls;
import winnow.runtime.DataFile;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;
import winnow.world.MemoryDisk;
import winnow.world.World;

/** Copies of one store partition in a seeded world. Tests speak of the first, at address "a". */
final class Stores {
  final World world;
  final ScriptedLog log = new ScriptedLog();
  final RandomGenerator random;
  private final Topology topology;
  private final Map<String, ScriptedReplica> replicas = new HashMap<>();
  private final Loop client;
  private final Network network;

  /** How far the log's clock is ahead of the world's. */
  Stores(long seed, String... addresses) {
    this(seed, StoreTuning.STANDARD, addresses);
  }

  Stores(long seed, StoreTuning tuning, String... addresses) {
    world = new World(seed);
    world.tune(tuning);
    random = world.random();
    List<Topology.Node> nodes =
        Stream.of(addresses)
            .map(name -> new Topology.Node(new Member(name, Role.STORE, name, ""), true, false))
            .toList();
    int[] copies = IntStream.range(0, nodes.size()).toArray();
    topology =
        new Topology(1, 1, 1, nodes, List.of(copies), List.of()).withClusterVersion(Codec.SCHEMA);
    client = world.host("client").newLoop("client");
    network = world.host("client").network(client);
    Stream.of(addresses).forEach(this::start);
    tick();
  }

  void start(String address) {
    Host host = world.host(address);
    Loop loop = host.newLoop("store");
    loop.execute(() -> replicas.put(address, new ScriptedReplica(host, loop, log, topology)));
    world.runFor(1);
  }

  ScriptedReplica replica() {
    return replica("a");
  }

  ScriptedReplica replica(String address) {
    return replicas.get(address);
  }

  MemoryDisk disk() {
    return world.machine("a").disk();
  }

  long fileBytes() {
    return disk().allocatedBytes(ScriptedReplica.FILES);
  }

  long counter(String name) {
    return replica().counters().get(name).sum();
  }

  byte[] body(int size) {
    byte[] body = new byte[size];
    random.nextBytes(body);
    return body;
  }

  /** Creates the ids from zero up, and lets them grow older than the window. */
  void fill(int count, int size) {
    LongStream.range(0, count).forEach(id -> log.write(id, body(size)));
    log.commit();
    passWindow();
  }

  void passWindow() {
    world.runFor(ScriptedLog.GRACE_MS + 1_000);
  }

  /** Long enough for every stage of freeing space. */
  void settle() {
    world.runFor(60_000);
  }

  <R> Promise<R> send(Request<R> request) {
    return client.fork(() -> network.call("a", request, 200_000).await());
  }

  <R> R ask(Request<R> request) {
    Promise<R> answer = send(request);
    world.runUntil(answer::isDone);
    return answer.await();
  }

  StoreCalls.ReadResult read(long at, long... ids) {
    return ask(new StoreCalls.Read(0, log.position(), at, ids, Long.MAX_VALUE));
  }

  void assertReads(long at, long... ids) {
    StoreCalls.ReadResult result = read(at, ids);
    if (result instanceof StoreCalls.TooOld) {
      assertThat(at).isLessThan(log.oldestSnapshot());
      return;
    }
    if (result instanceof StoreCalls.Lost lost) {
      throw new Unavailable(lost.problem());
    }
    List<StoreCalls.Stored> objects = ((StoreCalls.Found) result).objects();
    Codec<StoreCalls.Stored> codec = Codec.of(StoreCalls.Stored.class);
    for (int i = 0; i < ids.length; i++) {
      assertThat(
              Arrays.equals(codec.encode(objects.get(i)), codec.encode(log.expected(ids[i], at))))
          .as("object %d reads at %d as the log left it", ids[i], at)
          .isTrue();
    }
  }

  void assertReadsAllBelow(long end) {
    assertReads(log.position(), LongStream.range(0, end).toArray());
  }

  private void tick() {
    log.tick(world.millis());
    world.after(100, this::tick);
  }

  /** Whether any file has the start, the middle or the end of one of these bodies. */
  boolean holdsPartOf(List<byte[]> bodies) {
    LongSet parts = new LongOpenHashSet();
    for (byte[] body : bodies) {
      IntStream.of(0, body.length / 2, body.length - Long.BYTES)
          .forEach(at -> parts.add(ByteBuffer.wrap(body).getLong(at)));
    }
    for (String path : disk().files(ScriptedReplica.FILES)) {
      try (DataFile file = disk().openFile(path)) {
        ByteBuffer all = ByteBuffer.wrap(file.read(0, (int) file.size()));
        if (IntStream.rangeClosed(0, all.limit() - Long.BYTES)
            .anyMatch(at -> parts.contains(all.getLong(at)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** Reclaims the ids, and returns their bodies. */
  List<byte[]> reclaim(LongStream ids) {
    long[] all = ids.toArray();
    List<byte[]> bodies = LongStream.of(all).mapToObj(id -> log.newest(id).body()).toList();
    log.reclaim(LongStream.of(all));
    return bodies;
  }
}
