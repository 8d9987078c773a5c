package winnow.platform;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.List;

/** The few Linux system calls that Java has no method for. */
public final class Libc {
  private static final int O_RDONLY = 0;
  private static final int O_WRONLY = 1;
  private static final int FADV_RANDOM = 1;
  private static final int FADV_DONTNEED = 4;
  private static final int KEEP_SIZE = 0x01;
  private static final int KEEP_SIZE_AND_PUNCH_HOLE = KEEP_SIZE | 0x02;
  private static final int WAIT_WRITE_AND_WAIT = 0x07;
  public static final int EPERM = 1;
  public static final int ENOENT = 2;
  public static final int ENOSPC = 28;
  public static final int ENOSYS = 38;
  public static final int EOPNOTSUPP = 95;

  private static final int EINTR = 4;
  private static final int EAGAIN = 11;
  private static final int EACCES = 13;
  private static final int ENODATA = 61;
  private static final long XATTR_SIZE_MAX = 65_536;
  private static final int RWF_NOWAIT = 8;
  private static final int RUSAGE_THREAD = 1;
  private static final int RUSAGE_BYTES = 144;
  private static final int RU_INBLOCK_OFFSET = 88;
  private static final int GROUP_AND_OTHERS = 0b000_111_111;
  private static final int AT_FDCWD = -100;
  private static final int STATX_BLOCKS = 0x400;
  private static final int STATX_BYTES = 256;
  private static final int STX_BLOCKS_OFFSET = 48;

  private static final Call OPEN = new Call("open", ADDRESS, JAVA_INT);
  private static final Call FALLOCATE =
      new Call("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private static final Call SYNC_FILE_RANGE =
      new Call("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final Call FADVISE =
      new Call("posix_fadvise", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final Call CLOSE = new Call("close", JAVA_INT);
  private static final Call STATX =
      new Call("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);
  private static final Call GETRUSAGE = new Call("getrusage", JAVA_INT, ADDRESS);
  private static final Call GETXATTR = new Call("getxattr", ADDRESS, ADDRESS, ADDRESS, JAVA_LONG);
  private static final Call PREADV2 =
      new Call("preadv2", JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT);

  private Libc() {}

  /**
   * Whether a failure reports this errno. Java and RocksDB pass on only the C library's words for
   * it, which are in the language of the process, so the library is asked for those.
   */
  public static boolean reports(Throwable failure, int errno) {
    String words = describe(errno);
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(words));
  }

  private static IOException failure(String call, int errno) {
    return new IOException(call + " failed with errno " + errno + ": " + describe(errno));
  }

  /** The C library's words for an errno. */
  public static String describe(int errno) {
    Linker linker = Linker.nativeLinker();
    MethodHandle strerror =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("strerror"),
            FunctionDescriptor.of(ADDRESS, JAVA_INT));
    MemorySegment text;
    try {
      text = ((MemorySegment) strerror.invokeExact(errno)).reinterpret(Integer.MAX_VALUE);
    } catch (Throwable e) {
      throw new LinkageError("cannot call strerror", e);
    }
    int length = 0;
    while (text.get(JAVA_BYTE, length) != 0) {
      length++;
    }
    return new String(
        text.asSlice(0, length).toArray(JAVA_BYTE),
        Charset.forName(System.getProperty("native.encoding")));
  }

  /** How much the calling thread has had devices read, in all its life. */
  public static long blocksReadByThread() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(RUSAGE_BYTES, Long.BYTES);
      GETRUSAGE.make(arena, RUSAGE_THREAD, usage);
      return usage.get(JAVA_LONG, RU_INBLOCK_OFFSET);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a descriptor, which the caller must {@link #close}. */
  public static int openToRead(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = OPEN.make(arena, arena.allocateFrom(file.toString()), O_RDONLY);
      FADVISE.make(arena, descriptor, 0L, 0L, FADV_RANDOM);
      return descriptor;
    }
  }

  public static void close(int descriptor) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      CLOSE.makeOnce(arena, descriptor);
    }
  }

  /**
   * Fills the buffer for as far as the page cache has the bytes, and returns how many those are. It
   * throws on a file system that cannot do that.
   */
  public static int readWithoutWaiting(int descriptor, MemorySegment buffer, long offset)
      throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment vector = arena.allocateFrom(JAVA_LONG, buffer.address(), buffer.byteSize());
      return Math.max(
          0,
          PREADV2.makeAllowing(List.of(EAGAIN), arena, descriptor, vector, 1, offset, RWF_NOWAIT));
    }
  }

  /** What the file takes up on its disk, which is less than its size if it has holes. */
  public static long allocatedBytes(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(STATX_BYTES, Long.BYTES);
      STATX.make(arena, AT_FDCWD, arena.allocateFrom(file.toString()), 0, STATX_BLOCKS, result);
      return result.get(JAVA_LONG, STX_BLOCKS_OFFSET) * 512;
    }
  }

  /** An extended attribute, which is empty if the file has none of that name. */
  public static byte[] attribute(Path file, String name) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(XATTR_SIZE_MAX);
      Object[] arguments = {
        arena.allocateFrom(file.toString()), arena.allocateFrom(name), value, XATTR_SIZE_MAX
      };
      int length = GETXATTR.makeAllowing(List.of(ENODATA, EOPNOTSUPP), arena, arguments);
      return value.asSlice(0, Math.max(0, length)).toArray(JAVA_BYTE);
    }
  }

  public static void punchHole(Path file, long offset, long length) throws IOException {
    fallocate(file, KEEP_SIZE_AND_PUNCH_HOLE, offset, length);
  }

  /** Sends a range's changed pages to the device, and waits. That does not make them durable. */
  public static void writeOut(Path file, long offset, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = OPEN.make(arena, arena.allocateFrom(file.toString()), O_WRONLY);
      try {
        SYNC_FILE_RANGE.make(arena, descriptor, offset, length, WAIT_WRITE_AND_WAIT);
      } finally {
        close(descriptor);
      }
    }
  }

  /** Gives a file with no holes so much space in all, without writing it. Its length stays. */
  public static void allocate(Path file, long length) throws IOException {
    // XFS wants the whole range free, even the part that the file already has.
    long held = allocatedBytes(file);
    if (held < length) {
      fallocate(file, KEEP_SIZE, held, length - held);
    }
  }

  /** A channel hides its descriptor, so this opens another. An fsync of either covers the file. */
  private static void fallocate(Path file, int mode, long offset, long length) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = OPEN.make(arena, arena.allocateFrom(file.toString()), O_WRONLY);
      try {
        FALLOCATE.make(arena, descriptor, mode, offset, length);
      } finally {
        CLOSE.makeOnce(arena, descriptor);
      }
    }
  }

  /** Advises Linux to forget its copy of what is fsynced, so that the next read is of the disk. */
  public static void dropFromPageCache(Path file) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = OPEN.make(arena, arena.allocateFrom(file.toString()), O_RDONLY);
      try {
        // Unlike the others, this call returns its error, and leaves errno alone.
        int error = FADVISE.make(arena, descriptor, 0L, 0L, FADV_DONTNEED);
        if (error != 0) {
          throw failure("posix_fadvise", error);
        }
      } finally {
        CLOSE.makeOnce(arena, descriptor);
      }
    }
  }

  /** From now on, what this process and its children create is for their owner alone. */
  public static void createForOwnerAlone() throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      new Call("umask", JAVA_INT).make(arena, GROUP_AND_OTHERS);
    }
  }

  /** For the calling thread and those that it starts, unless it is nicer already. */
  public static void beNice(int niceness) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      new Call("setpriority", JAVA_INT, JAVA_INT, JAVA_INT)
          .makeAllowing(List.of(EACCES), arena, 0, 0, niceness);
    }
  }

  /** Replaces this process with the command. The pid stays. Returns only by throwing. */
  public static void exec(List<String> command) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment words = arena.allocate(ADDRESS, command.size() + 1L);
      for (int i = 0; i < command.size(); i++) {
        words.setAtIndex(ADDRESS, i, arena.allocateFrom(command.get(i)));
      }
      new Call("execvp", ADDRESS, ADDRESS).make(arena, words.getAtIndex(ADDRESS, 0), words);
    }
  }

  /** A function that returns an int, which is negative if it failed and set errno. */
  private static final class Call {
    private final String name;
    private final MethodHandle function;

    Call(String name, MemoryLayout... parameters) {
      this.name = name;
      Linker linker = Linker.nativeLinker();
      function =
          linker
              .downcallHandle(
                  linker.defaultLookup().findOrThrow(name),
                  FunctionDescriptor.of(JAVA_INT, parameters),
                  Linker.Option.captureCallState("errno"))
              .asSpreader(Object[].class, parameters.length);
    }

    /** Makes the call again for as long as it is interrupted. */
    int make(Arena arena, Object... arguments) throws IOException {
      int result;
      do {
        result = makeOnce(arena, arguments);
      } while (result < 0);
      return result;
    }

    /**
     * Negative if the call was interrupted. Linux frees a descriptor even when its close is, so a
     * second close could hit a file that another thread has just opened.
     */
    int makeOnce(Arena arena, Object... arguments) throws IOException {
      return makeAllowing(List.of(EINTR), arena, arguments);
    }

    /** Negative if the call failed with one of these errnos. */
    int makeAllowing(List<Integer> allowed, Arena arena, Object... arguments) throws IOException {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      int result = invoke(errno, arguments);
      if (result < 0 && !allowed.contains(errno.get(JAVA_INT, 0))) {
        throw failure(name, errno.get(JAVA_INT, 0));
      }
      return result;
    }

    private int invoke(MemorySegment errno, Object[] arguments) {
      try {
        return (int) function.invokeExact(errno, arguments);
      } catch (Throwable e) {
        throw new LinkageError("cannot call " + name, e);
      }
    }
  }
}
