package winnow.server.node;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.jar.Attributes.Name;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import winnow.model.Role;
import winnow.platform.SetupFailure;
import winnow.platform.TimerGrid;
import winnow.runtime.Heap;

/** The command line of a node's JVM, and how to find the process again. */
public final class NodeJvm {
  private static final int CROWDED_NODES_A_CORE = 3;
  private static final int LARGEST_FIRST_HEAP_MIB = 512;
  private static final int LEAST_ROOMY_HEAP_MIB = 400;
  private static final int LEAST_ZGC_MIB = 2048;

  /**
   * The C library keeps freed memory in the arena that it came from, and has eight arenas a core.
   * Many threads fill RocksDB's cache, so each arena would grow to hold much of it. With a fixed
   * threshold, large buffers go back to the system as soon as they are freed.
   */
  private static final List<String> ALLOCATOR_SETTINGS =
      List.of("env", "MALLOC_ARENA_MAX=2", "MALLOC_MMAP_THRESHOLD_=262144");

  /** A small site's process mostly waits. See journal/one-process.md. */
  private static final List<String> SMALL_WHEN_IDLE =
      List.of(
          "-D" + TimerGrid.SPACING_MS + "=333",
          "-XX:TieredStopAtLevel=1",
          "-Xms32m",
          "-XX:+UseG1GC",
          "-XX:+UseCompactObjectHeaders",
          "-XX:G1PeriodicGCInterval=60000",
          "-XX:MinHeapFreeRatio=10",
          "-XX:MaxHeapFreeRatio=30");

  private NodeJvm() {}

  /**
   * Runs a node on this JVM's own JDK and code.
   *
   * @param neighbours how many nodes share the machine, as far as is known
   */
  public static List<String> command(Map<String, String> text, int neighbours) {
    NodeSettings settings = NodeSettings.parse(text);
    List<String> command = new ArrayList<>(ALLOCATOR_SETTINGS);
    if (settings.role() == Role.COLLECTOR) {
      // No commit waits for a collector, so the store beside it gets the core first.
      command.addAll(List.of("nice", "-n", "5"));
    }
    int heapMib = settings.share().heapMib(settings.role());
    command.addAll(java(settings.dir(), settings, heapMib));
    command.add("-Xms" + firstHeapMib(heapMib) + "m");
    // For the code cache and G1's heap. A miss in the TLB is dear on a virtual machine.
    command.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=off"));
    command.addAll(garbageCollection(settings));
    if (neighbours > CROWDED_NODES_A_CORE * Share.machine().cores()) {
      // Otherwise the cores go to compiling the same code, once for each node.
      command.add("-XX:TieredStopAtLevel=1");
    }
    command.addAll(program(NodeProcess.class));
    new TreeMap<>(text).forEach((key, value) -> command.add(key + "=" + value));
    return command;
  }

  /** Runs a program that becomes all these nodes, whose folders are in {@code dir}. */
  public static List<String> together(Path dir, List<NodeSettings> nodes, Class<?> main) {
    int heapMib = nodes.stream().mapToInt(node -> node.share().heapMib(node.role())).sum();
    List<String> command = new ArrayList<>(ALLOCATOR_SETTINGS);
    command.addAll(java(dir, nodes.getFirst(), heapMib));
    command.add("-D" + Heap.SHARED_BY + "=" + nodes.size());
    command.addAll(SMALL_WHEN_IDLE);
    command.addAll(program(main));
    return command;
  }

  private static List<String> program(Class<?> main) {
    List<String> words =
        new ArrayList<>(
            Splitter.on(' ')
                .omitEmptyStrings()
                .splitToList(System.getenv().getOrDefault("WINNOW_NODE_OPTS", "")));
    words.addAll(List.of("-cp", classPath(), main.getName()));
    return words;
  }

  /**
   * Whether this command line is that of the node in the folder. A pid alone may be reused, and the
   * program's path changes when the JDK is updated.
   */
  public static boolean runs(String commandLine, Path dir) {
    return commandLine.contains(" " + marker(dir) + " --add-exports");
  }

  /** Comes first, because the JDK shows only the start of another process's command line. */
  private static String marker(Path dir) {
    return "-Dwinnow.node=" + dir;
  }

  private static List<String> java(Path dir, NodeSettings settings, int heapMib) {
    Share share = settings.share();
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        marker(dir),
        "--add-exports=java.base/jdk.internal.vm=ALL-UNNAMED",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-Xmx" + heapMib + "m",
        // Each of the two Nettys would take a stack trace for one buffer in 128.
        "-Dio.netty.leakDetection.level=disabled",
        "-Dorg.apache.ratis.thirdparty.io.netty.leakDetection.level=disabled",
        "-XX:ActiveProcessorCount=" + share.cores(),
        // The C library keeps what RocksDB's cache frees, which can be three times that cache.
        "-XX:TrimNativeHeapInterval=30000",
        "-XX:+ExitOnOutOfMemoryError",
        "-XX:MaxDirectMemorySize=" + DirectMemoryWatch.JVM_LIMIT_IN_HEAPS * heapMib + "m",
        "-XX:ErrorFile=" + settings.log() + ".crash",
        "-XX:+PerfDisableSharedMem");
  }

  /**
   * G1 keeps its young generation within the heap that it has, and a small one is collected several
   * times as often. See journal/jvm-settings.md.
   */
  private static int firstHeapMib(int heapMib) {
    boolean startsLarge = heapMib >= LEAST_ROOMY_HEAP_MIB;
    return Math.min(heapMib / (startsLarge ? 2 : 8), LARGEST_FIRST_HEAP_MIB);
  }

  /** ZGC hardly pauses, but only while it has cores of its own and heap to spare. */
  private static List<String> garbageCollection(NodeSettings settings) {
    if (settings.share().cores() >= 4 && settings.share().memoryMib() >= LEAST_ZGC_MIB) {
      // Left alone, it fills whatever heap it is allowed. These keep it near the live data.
      return List.of(
          "-XX:+UseZGC",
          "-XX:ZCollectionIntervalMinor=2",
          "-XX:ZCollectionIntervalMajor=20",
          "-XX:ZUncommitDelay=20");
    }
    // G1's own goal, 200 ms, suits only the role that no commit waits for.
    int pauseMillis = settings.role() == Role.COLLECTOR ? 200 : 10;
    return List.of(
        "-XX:+UseG1GC",
        "-XX:MaxGCPauseMillis=" + pauseMillis,
        // On busy cores G1 misses that goal, and would shrink the young generation in vain.
        "-XX:+UnlockExperimentalVMOptions",
        "-XX:G1NewSizePercent=35",
        "-XX:+UseCompactObjectHeaders");
  }

  private static String classPath() {
    return selfSufficientJar().orElseGet(NodeJvm::wholeClassPath);
  }

  /** In a release, this module's jar names all the others that a node needs, and no more. */
  private static Optional<String> selfSufficientJar() {
    try {
      URL code = NodeJvm.class.getProtectionDomain().getCodeSource().getLocation();
      String path = Path.of(code.toURI()).toString();
      if (!path.endsWith(".jar")) {
        return Optional.empty();
      }
      try (var jar = new JarFile(path)) {
        return Optional.ofNullable(jar.getManifest())
            .filter(manifest -> manifest.getMainAttributes().containsKey(Name.CLASS_PATH))
            .map(_ -> path);
      }
    } catch (IOException | URISyntaxException e) {
      throw new SetupFailure("cannot read the program's own jar: " + e, e);
    }
  }

  private static String wholeClassPath() {
    return Splitter.on(File.pathSeparator)
        .omitEmptyStrings()
        .splitToStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(Collectors.joining(File.pathSeparator));
  }
}
