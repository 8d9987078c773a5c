package winnow.store.repair;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.Topology;
import winnow.model.message.Heartbeat;
import winnow.model.message.StoreCalls;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.runtime.Unavailable;
import winnow.store.Contents;
import winnow.store.Metering.Job;
import winnow.store.StoreTuning;
import winnow.store.objects.Body;
import winnow.store.objects.Header;

/**
 * Reads bodies. One that fails its checksum, or that the disk cannot read, is never served: it is
 * repaired from another copy. All methods take headers that were looked up since the last wait.
 */
public final class Bodies {
  private static final Logger LOG = LoggerFactory.getLogger(Bodies.class);

  /** Every copy has just answered that it has the body damaged. */
  public static final class Lost extends RuntimeException {
    private Lost(String problem) {
      super(problem, null, false, false);
    }
  }

  private final Replica replica;
  private final Contents contents;
  private final Damage damage;
  private final StoreTuning.Checking tuning;
  private long restorations;

  public Bodies(Replica replica, Contents contents) {
    this.replica = replica;
    this.contents = contents;
    damage = contents.damage();
    tuning = contents.tuning().checking();
  }

  /** In a fiber: the bodies. Throws Unavailable if one is damaged and no copy supplies it. */
  public byte[][] read(List<Header> headers) {
    return read(headers, Unavailable::new);
  }

  /** The same, but it throws {@link Lost} where no other copy could do better. */
  public byte[][] readUnlessLost(List<Header> headers) {
    return read(headers, Lost::new);
  }

  private byte[][] read(List<Header> headers, Function<String, RuntimeException> ifLost) {
    byte[][] bytes = readUnchecked(headers);
    for (List<Integer> some :
        Lists.partition(findDamaged(headers, bytes, true), tuning.repairsAtOnce())) {
      List<PeerBodies.Outcome> outcomes = repair(some.stream().map(headers::get).toList());
      for (int i = 0; i < some.size(); i++) {
        if (!(outcomes.get(i) instanceof PeerBodies.Sound sound)) {
          String problem = explain(headers.get(some.get(i)), outcomes.get(i));
          throw outcomes.get(i) instanceof PeerBodies.Missing(var silent) && silent.isEmpty()
              ? ifLost.apply(problem)
              : new Unavailable(problem);
        }
        bytes[some.get(i)] = sound.bytes();
      }
    }
    return bytes;
  }

  /**
   * In a fiber: for a peer that checks them itself. It waits for no repair, as in {@link #supply}.
   */
  public byte[][] readAsIs(List<Header> headers) {
    byte[][] bytes = readUnchecked(headers);
    findDamaged(headers, bytes, true);
    return bytes;
  }

  /**
   * In a fiber: checks the bodies and repairs those that it can. The rest stay in {@link Damage}.
   *
   * @param spotCheck whether finding damage has all bodies checked
   */
  void check(List<Header> headers, boolean spotCheck) {
    List<Integer> damaged =
        findDamaged(
            headers,
            pastRepairs(() -> contents.segments().readAfresh(bodiesOf(headers))),
            spotCheck);
    for (List<Integer> some : Lists.partition(damaged, tuning.repairsAtOnce())) {
      repair(some.stream().map(headers::get).toList());
    }
  }

  /** Whether the body is known to be damaged in every copy. */
  public boolean isLost(Header header) {
    return damage.get(header.id(), header.version()).filter(Damage.Entry::lost).isPresent();
  }

  /** Answers another copy's repair. It waits for none itself, or two copies could wait for ever. */
  public StoreCalls.Fetched supply(StoreCalls.FetchBody request) {
    replica.awaitPosition(request.version());
    return contents.metering().run(MemoryUse.REPAIRS, () -> lookUp(request));
  }

  private Job<StoreCalls.Fetched> lookUp(StoreCalls.FetchBody request) {
    Header header = wanted(request.id(), request.version()).orElse(null);
    return header == null
        ? Job.of(new StoreCalls.Fetched(true, new byte[0]))
        : new Job<>(
            header.body().size(),
            () -> new StoreCalls.Fetched(false, readAsIs(List.of(header))[0]));
  }

  /** The header of a version that a snapshot can still read. A header alone does not prove that. */
  public Optional<Header> readable(long id, long version) {
    long snapshot = Math.max(version, replica.time().oldestSnapshot());
    return Optional.ofNullable(replica.reclaimed().contains(id) ? null : contents.at(id, snapshot))
        .filter(header -> header.version() == version);
  }

  /** The same, or that of a version which is kept for an undo. It may not give its references. */
  Optional<Header> wanted(long id, long version) {
    return Optional.ofNullable(replica.reclaimed().contains(id) ? null : contents.at(id, version))
        .filter(header -> header.version() == version)
        .filter(
            header ->
                header.replaced() == null
                    || replica.time().mayWantReplacedAt(header.replaced().at()));
  }

  /** In a fiber: asks every copy for these damaged bodies, and writes back those that it gets. */
  List<PeerBodies.Outcome> repair(List<Header> headers) {
    List<PeerBodies> asked =
        headers.stream().map(it -> new PeerBodies(replica, it, tuning.fetchTimeoutMs())).toList();
    List<PeerBodies.Outcome> outcomes = new ArrayList<>();
    List<Header> found = new ArrayList<>();
    List<PeerBodies.Sound> sound = new ArrayList<>();
    for (int i = 0; i < headers.size(); i++) {
      outcomes.add(asked.get(i).await());
      switch (outcomes.getLast()) {
        case PeerBodies.Sound body -> {
          found.add(headers.get(i));
          sound.add(body);
        }
        case PeerBodies.Missing missing -> noteIfLost(headers.get(i), missing);
        case PeerBodies.Freed _ -> {}
      }
    }
    if (!found.isEmpty()) {
      restore(found, sound);
    }
    return outcomes;
  }

  private byte[][] readUnchecked(List<Header> headers) {
    return pastRepairs(() -> contents.segments().read(bodiesOf(headers)));
  }

  /** A read that a repair has overtaken would list the mended body as damaged again. */
  private byte[][] pastRepairs(Supplier<byte[][]> read) {
    long before = restorations;
    byte[][] bytes = read.get();
    return restorations == before ? bytes : read.get();
  }

  private static List<Body> bodiesOf(List<Header> headers) {
    return headers.stream().map(Header::body).toList();
  }

  /** Lists the damaged bodies in {@link Damage}, and returns their places among the headers. */
  private List<Integer> findDamaged(List<Header> headers, byte[][] bytes, boolean spotCheck) {
    List<Integer> damaged = new ArrayList<>();
    for (int i = 0; i < bytes.length; i++) {
      Header header = headers.get(i);
      if (!header.body().matches(bytes[i])) {
        damaged.add(i);
        if (damage.add(header)) {
          replica.counters().get("store_damaged_reads").increment();
          if (spotCheck) {
            damage.checkAll("the body of object " + header.id() + " is damaged");
          }
        }
      }
    }
    return damaged;
  }

  /** In a fiber: writes sound bodies back. */
  void restore(List<Header> headers, List<PeerBodies.Sound> sound) {
    contents
        .segments()
        .restore(bodiesOf(headers), sound.stream().map(PeerBodies.Sound::bytes).toList());
    restorations++;
    for (int i = 0; i < headers.size(); i++) {
      if (damage.remove(headers.get(i).id(), headers.get(i).version())) {
        replica.counters().get("store_repaired_bodies").increment();
        LOG.warn(
            "The body of object {} was damaged and is repaired from {}",
            headers.get(i).id(),
            sound.get(i).source());
      }
    }
  }

  /**
   * Silence is no proof of loss. But a node that stays down is replaced only once the other copies
   * count, so they wait for it only as long as the cluster does. They keep asking afterwards.
   */
  private void noteIfLost(Header header, PeerBodies.Missing missing) {
    Damage.Entry entry = damage.get(header.id(), header.version()).orElse(null);
    if (entry == null || entry.lost()) {
      return;
    }
    boolean givenUp =
        missing.silent().stream().noneMatch(Topology.Node::up)
            && replica.time().clockMs() - entry.sinceMs() >= Heartbeat.DEAD_MS;
    if (missing.silent().isEmpty() || givenUp) {
      damage.markLost(entry);
      LOG.error("A body is lost: {}", explain(header, missing));
    }
  }

  private String explain(Header header, PeerBodies.Outcome outcome) {
    String problem =
        "the body of object %d (version %d) is damaged in this copy of partition %d"
            .formatted(header.id(), header.version(), replica.partition());
    return switch (outcome) {
      case PeerBodies.Freed freed -> problem + ", and " + freed.by() + " has freed that version";
      case PeerBodies.Missing(var silent) when !silent.isEmpty() ->
          problem
              + ", and "
              + silent.stream().map(it -> it.member().name()).toList()
              + " did not answer";
      default -> problem + " and in every other; write that object again, from an export";
    };
  }
}
