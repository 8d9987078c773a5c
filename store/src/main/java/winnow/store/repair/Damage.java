package winnow.store.repair;

import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.codec.Codec;
import winnow.replica.Replica;
import winnow.replica.Rows;
import winnow.runtime.Gauge;
import winnow.runtime.KeyValueReader;
import winnow.runtime.Keys;
import winnow.runtime.Promise;
import winnow.store.Kinds;
import winnow.store.objects.Header;

/**
 * What this copy knows or suspects of damage to its bodies. It is all in the rows or the {@link
 * DamageNote}, so a restart forgets none. The copy does not count as one of the three while a check
 * of all bodies is under way or a body waits for repair. A lost body does not hold it back, since
 * no copy is better.
 */
public final class Damage {
  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);
  private static final int NAMED_IDS = 16;

  /**
   * A check of all bodies.
   *
   * @param from the key of the header or old version that comes next
   * @param again whether other damage has turned up since it began
   */
  record Check(byte[] from, boolean again) {}

  /**
   * A body that failed its checksum.
   *
   * @param sinceMs on the log's clock
   * @param lost whether no other copy had it either
   */
  record Entry(long id, long version, long sinceMs, boolean lost) {}

  private static final Codec<Check> CHECK = Codec.of(Check.class);
  private static final Codec<Entry> ENTRY = Codec.of(Entry.class);
  private static final byte[] CHECK_KEY = Keys.of(Kinds.TO_CHECK);
  private static final byte[] FIRST = Keys.of(Kinds.HEADERS, 0);

  private final Replica replica;
  private final Rows rows;
  private final DamageNote note;
  private final Gauge lostGauge;
  private final LongSortedSet someLostIds = new LongAVLTreeSet();

  /** Lost bodies of replaced versions. They call for no action, so the figures leave them out. */
  private final Set<Entry> replaced = new HashSet<>();

  private Optional<Check> check;
  private Promise<Boolean> checkWanted = new Promise<>();
  private long notesAnswered;
  private long waiting;
  private long lost;

  public Damage(Replica replica) {
    this.replica = replica;
    rows = replica.rows();
    lostGauge = new Gauge(replica.counters(), "store_lost_bodies");
    check = Optional.ofNullable(rows.get(CHECK_KEY)).map(CHECK::decode);
    try (KeyValueReader.Scan scan = rows.scan(key(0, 0), Keys.after(Kinds.DAMAGED))) {
      while (scan.next()) {
        count(ENTRY.decode(scan.value()), 1);
      }
    }
    note = new DamageNote(replica.disk(), replica.filesFolder());
    if (note.writes() > 0) {
      replica.loop().execute(() -> checkAll("its files were found damaged before it last stopped"));
    }
  }

  /**
   * On any thread, before a write may hide the damage. It blocks, and {@link #checkAll} must
   * follow.
   */
  public void noteDamagedFile() {
    note.write();
  }

  /** Damage seldom comes alone, so any sign of it has every body checked. */
  public void checkAll(String why) {
    if (check.isEmpty()) {
      LOG.warn("Partition {} checks all its bodies, because {}", replica.partition(), why);
    }
    beginCheck();
  }

  /** Has every body of a copy that has just been filled read back, before the copy counts. */
  public void checkNewCopy() {
    // No check runs during the filling, so this one also covers all damage that was met then.
    setCheck(Optional.empty());
    beginCheck();
  }

  private void beginCheck() {
    notesAnswered = note.writes();
    setCheck(Optional.of(new Check(check.map(Check::from).orElse(FIRST), check.isPresent())));
    checkWanted.complete(true);
  }

  /** In a fiber: waits until a check is wanted, and returns the key at which it goes on. */
  byte[] awaitCheck() {
    if (check.isEmpty()) {
      checkWanted = new Promise<>();
      checkWanted.await();
    }
    return check.orElseThrow().from();
  }

  void checkedUpTo(byte[] key) {
    setCheck(check.map(it -> new Check(key, it.again())));
  }

  /** In a fiber. */
  void checkedAll() {
    setCheck(check.filter(Check::again).map(_ -> new Check(FIRST, false)));
    long answered = notesAnswered;
    if (check.isEmpty() && answered > 0) {
      replica.awaitSaved();
      replica.loop().awaitOffloaded(() -> note.removeAfter(answered));
    }
  }

  /** Notes that a body is damaged. False if that was known. */
  public boolean add(Header header) {
    if (get(header.id(), header.version()).isPresent()) {
      return false;
    }
    put(new Entry(header.id(), header.version(), replica.time().clockMs(), false));
    return true;
  }

  /** Notes a new body that no copy has ever had. */
  public void addLost(Header header) {
    put(new Entry(header.id(), header.version(), replica.time().clockMs(), true));
  }

  Optional<Entry> get(long id, long version) {
    return isEmpty()
        ? Optional.empty()
        : Optional.ofNullable(rows.get(key(id, version))).map(ENTRY::decode);
  }

  void markLost(Entry entry) {
    remove(entry.id(), entry.version());
    put(new Entry(entry.id(), entry.version(), entry.sinceMs(), true));
  }

  void noteReplaced(Entry entry) {
    if (entry.lost() && !replaced.contains(entry)) {
      count(entry, -1);
      replaced.add(entry);
    }
  }

  /** The body is sound again, or is no longer wanted. False if it was not listed. */
  boolean remove(long id, long version) {
    Optional<Entry> entry = get(id, version);
    if (entry.isPresent()) {
      rows.delete(key(id, version));
      if (!replaced.remove(entry.get())) {
        count(entry.get(), -1);
      }
    }
    return entry.isPresent();
  }

  /** Up to {@code limit} damaged bodies, ascending from this version of this object. */
  List<Entry> list(long id, long version, int limit) {
    List<Entry> entries = new ArrayList<>();
    try (KeyValueReader.Scan scan = rows.scan(key(id, version), Keys.after(Kinds.DAMAGED))) {
      while (entries.size() < limit && scan.next()) {
        entries.add(ENTRY.decode(scan.value()));
        name(entries.getLast());
      }
    }
    return entries;
  }

  boolean isEmpty() {
    return waiting + lost == 0 && replaced.isEmpty();
  }

  public boolean isUnchecked() {
    return check.isPresent() || waiting > 0;
  }

  public long lostBodies() {
    return lost;
  }

  public long[] someLostIds() {
    return someLostIds.toLongArray();
  }

  /** Takes this copy out of the node's figures. */
  public void close() {
    lostGauge.show(0);
  }

  private void setCheck(Optional<Check> next) {
    check = next;
    next.ifPresentOrElse(it -> rows.put(CHECK_KEY, CHECK.encode(it)), () -> rows.delete(CHECK_KEY));
  }

  private void put(Entry entry) {
    rows.put(key(entry.id(), entry.version()), ENTRY.encode(entry));
    count(entry, 1);
  }

  private void count(Entry entry, int change) {
    if (!entry.lost()) {
      waiting += change;
      return;
    }
    lost += change;
    lostGauge.show(lost);
    if (change > 0) {
      name(entry);
    } else {
      someLostIds.remove(entry.id());
    }
  }

  private void name(Entry entry) {
    if (entry.lost() && !replaced.contains(entry) && someLostIds.size() < NAMED_IDS) {
      someLostIds.add(entry.id());
    }
  }

  private static byte[] key(long id, long version) {
    return Keys.of(Kinds.DAMAGED, id, version);
  }
}
