package winnow.world;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.runtime.Damaged;
import winnow.runtime.DataFile;
import winnow.runtime.Disk;
import winnow.runtime.KeyValues;

/** A machine's disk, and the faults that it can suffer. */
public final class MemoryDisk implements Disk {
  /** Unwinds the task under which the power went. No catch of a RuntimeException stops it. */
  static final class PowerCut extends Error {
    PowerCut() {
      super("the power is off", null, false, false);
    }
  }

  /** A planned I/O error, or the cause of planned damage. It stops the node, not the run. */
  static final class Failure extends UncheckedIOException {
    Failure(String message) {
      super(new IOException(message));
    }
  }

  /** All that a disk held at one moment. */
  public static final class Backup {
    private final NavigableMap<String, Stored> contents;

    private Backup(NavigableMap<String, Stored> contents) {
      this.contents = contents;
    }
  }

  private static final String NO_SPACE = "No space left on device";
  private static final String TAKEN = NO_SPACE + ", since something else took the last byte";

  private final RandomGenerator random;
  private final Runnable crashMachine;
  private final DiskCache cache = new DiskCache();
  private NavigableMap<String, Stored> contents = new TreeMap<>();
  private Set<String> unopenable = Set.of();
  private long totalBytes = 1L << 40;
  private long foreignBytes;
  private int stepsToCrash = -1;
  private int stepsToFailure = -1;
  private int readsToFail;
  private int writesToShortage;
  private int writesToRefuse;
  private int life;
  private long largestWrite;
  private @Nullable Runnable stall;

  MemoryDisk(RandomGenerator random, Runnable crashMachine) {
    this.random = random;
    this.crashMachine = crashMachine;
  }

  @Override
  public KeyValues openKeyValues(String path) {
    claim(1); // Opening a real table writes to it.
    if (unopenable.contains(path)) {
      throw new Damaged("the table " + path + " lacks a file");
    }
    StoredTable table = (StoredTable) open(path, StoredTable::new);
    table.checkIntact(path);
    return new OpenTable(table, new Handle(this, path, table));
  }

  @Override
  public DataFile openFile(String path) {
    StoredFile file = (StoredFile) open(path, StoredFile::new);
    return new OpenFile(file, new Handle(this, path, file));
  }

  @Override
  public List<String> list(String path) {
    int start = path.isEmpty() ? 0 : path.length() + 1;
    return under(path).stream()
        .filter(name -> name.length() > start)
        .map(name -> name.substring(start).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  /** The files of a folder go one by one, so a crash can leave any of them. */
  @Override
  public void delete(String path) {
    List<String> doomed = new ArrayList<>(under(path));
    Collections.shuffle(doomed, random);
    for (String name : doomed) {
      if (stored(name).handles > 0) {
        throw new IllegalStateException(name + " was deleted while it was open");
      }
      step();
      contents.remove(name);
    }
  }

  @Override
  public long size(String path) {
    return contents.get(path) instanceof StoredFile file ? file.size() : 0;
  }

  @Override
  public long freeBytes() {
    return Math.max(0, totalBytes - foreignBytes - allocatedBytes(""));
  }

  @Override
  public long totalBytes() {
    return totalBytes;
  }

  /**
   * The space under a path: the pages of files, and the rows of tables until they are compacted.
   */
  @Override
  public long allocatedBytes(String path) {
    return under(path).stream().mapToLong(name -> stored(name).allocatedBytes()).sum();
  }

  /** The most bytes that one write has claimed since the last call. */
  public long takeLargestWrite() {
    long largest = largestWrite;
    largestWrite = 0;
    return largest;
  }

  /** The paths of the data files in a folder, at any depth. */
  public List<String> files(String path) {
    return under(path).stream().filter(name -> stored(name) instanceof StoredFile).toList();
  }

  /** The paths of the tables in a folder, at any depth. */
  public List<String> tables(String path) {
    return under(path).stream().filter(name -> stored(name) instanceof StoredTable).toList();
  }

  public DiskCache cache() {
    return cache;
  }

  public void setTotalBytes(long bytes) {
    totalBytes = bytes;
  }

  /** A step that overfills its disk must stop its node, so that the simulator notices. */
  @Override
  public boolean ranOutOfSpace(UncheckedIOException failure) {
    return String.valueOf(failure.getCause()).contains(TAKEN);
  }

  /** Lets something else take all space but this much. */
  public void fill(long bytesLeft) {
    foreignBytes += freeBytes() - bytesLeft;
  }

  /** Crashes the machine after so many more steps. A step is a write, punch, sync or the like. */
  public void crashAfter(int steps) {
    stepsToCrash = steps;
  }

  /** Lets so many more steps succeed, and fails the next with an I/O error. */
  public void failAfter(int steps) {
    stepsToFailure = steps;
  }

  /**
   * After so many more writes, something else takes the last byte just before each of the next few,
   * and gives it back at once. So looking for room first does not help.
   */
  public void refuseWrites(int after, int writes) {
    writesToShortage = after;
    writesToRefuse = writes;
  }

  /** How many of the failures that {@link #refuseWrites} planned are still to come. */
  public int writesToRefuse() {
    return writesToRefuse;
  }

  /** Undoes {@link #fill}, and forgets the crashes and failures that are planned. */
  public void relent() {
    writesToRefuse = 0;
    foreignBytes = 0;
    stepsToCrash = -1;
    stepsToFailure = -1;
    readsToFail = 0;
  }

  /** Only these tables fail to open from now on, as if a file of each were away. */
  public void refuseToOpen(String... paths) {
    unopenable = Set.of(paths);
  }

  /** Flips the bits of one byte of a file. */
  public void damage(String path, long offset) {
    ((StoredFile) stored(path)).flip(offset);
  }

  /** Flips a seeded byte of a file, or makes all use of a table throw {@link Damaged}. */
  public void damage(String path) {
    stored(path).damage(random);
  }

  /** Makes reads of one kind of row throw {@link Damaged}. The table still opens. */
  public void damageRows(String path, char kind) {
    damageRows(path, new byte[] {(byte) kind});
  }

  /** The same, for the rows whose keys begin so. */
  public void damageRows(String path, byte[] prefix) {
    ((StoredTable) stored(path)).damageRows(prefix);
  }

  /**
   * Makes the page at this offset unreadable, until all of it is written again or punched. As
   * behind a page cache, a write to only part of it fails too.
   */
  public void spoilPage(String path, long offset) {
    ((StoredFile) stored(path)).spoil(offset);
  }

  /** Makes a seeded page of a file unreadable. */
  public void spoilPage(String path) {
    StoredFile file = (StoredFile) stored(path);
    file.anyOffset(random).ifPresent(file::spoil);
  }

  /** Fails so many of the next reads of files with an I/O error. The bytes stay as they are. */
  public void failReads(int reads) {
    readsToFail = reads;
  }

  /** Cuts a file short, behind the back of any program that has it open. */
  public void shorten(String path, long size) {
    StoredFile file = (StoredFile) stored(path);
    file.truncate(size);
    file.sync();
  }

  /** Removes a file of a stopped program. */
  public void lose(String path) {
    contents.remove(path);
  }

  /** What a file holds, as someone who took the device would find it. */
  public byte[] inspect(String path) {
    return ((StoredFile) stored(path)).bytes();
  }

  /** Crashes the machine and empties its disk. */
  public void wipe() {
    rollBack(new Backup(new TreeMap<>()));
  }

  public Backup backUp() {
    return new Backup(copy(contents));
  }

  /** Crashes the machine and puts back what a disk held earlier. */
  public void rollBack(Backup backup) {
    contents = copy(backup.contents);
    crashMachine.run();
  }

  void losePower() {
    double keptShare = random.nextInt(5) / 4.0;
    contents.values().forEach(stored -> stored.losePower(random, keptShare));
  }

  void closeAll() {
    life++;
    contents.values().forEach(stored -> stored.handles = 0);
  }

  /** How many programs have ended on this disk. */
  int life() {
    return life;
  }

  /**
   * Runs the work, with a call to {@code stall}, which may wait, before each access to the disk.
   */
  <T> T runOffloaded(Supplier<T> work, Runnable stall) {
    this.stall = stall;
    try {
      return work.get();
    } finally {
      this.stall = null;
    }
  }

  boolean isInOffloadedWork() {
    return stall != null;
  }

  void access() {
    Runnable own = stall;
    if (own != null) {
      stall = null;
      own.run();
      stall = own;
    }
  }

  /** Comes before each change to the disk: the points at which a planned fault can strike. */
  void step() {
    if (stepsToCrash >= 0 && stepsToCrash-- == 0) {
      crashMachine.run();
      throw new PowerCut();
    }
    if (stepsToFailure >= 0 && stepsToFailure-- == 0) {
      throw new Failure("Input/output error");
    }
  }

  /** Comes before each read of a file. */
  void beforeRead() {
    if (readsToFail > 0) {
      readsToFail--;
      throw new Failure("Input/output error");
    }
  }

  void claim(long bytes) {
    largestWrite = Math.max(largestWrite, bytes);
    if (bytes > 0 && writesToRefuse > 0 && writesToShortage-- <= 0) {
      writesToRefuse--;
      throw new Failure(TAKEN);
    }
    boolean roomy = foreignBytes == 0 && totalBytes >= 1L << 40;
    if (!roomy && bytes > freeBytes()) {
      throw new Failure(foreignBytes > 0 && freeBytes() == 0 ? TAKEN : NO_SPACE);
    }
  }

  private Stored open(String path, Supplier<Stored> create) {
    access();
    if (!contents.containsKey(path)) {
      claim(1);
      step();
      contents.put(path, create.get());
    }
    return stored(path);
  }

  private Stored stored(String path) {
    return Objects.requireNonNull(contents.get(path), () -> path + " does not exist");
  }

  private List<String> under(String path) {
    return contents.keySet().stream()
        .filter(name -> path.isEmpty() || name.equals(path) || name.startsWith(path + "/"))
        .toList();
  }

  private static NavigableMap<String, Stored> copy(NavigableMap<String, Stored> contents) {
    NavigableMap<String, Stored> copy = new TreeMap<>();
    contents.forEach((path, stored) -> copy.put(path, stored.copy()));
    return copy;
  }
}
