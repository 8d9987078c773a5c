package winnow.testkit.graph;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import winnow.model.IdBits;
import winnow.model.IdSet;

/**
 * A git repository's commits, trees and blobs, with the first 61 bits of their hashes as ids.
 *
 * @param refs of each commit and tree. Whatever else they name is a blob
 * @param tips the commits that the repository's branches and tags name
 * @param middle the commit halfway back along the first parents of the checked-out branch
 */
public record GitObjects(Long2ObjectMap<long[]> refs, long[] tips, long middle) {
  public static final long ID_LIMIT = 1L << 61;

  private static final int HASH_BYTES = 20;
  private static final String SUBMODULE = "160000 ";

  public static GitObjects read(Path repository) {
    try {
      long[] line = ids(repository, "rev-list", "--first-parent", "HEAD");
      long[] tips = ids(repository, "rev-list", "--all", "--no-walk");
      return new GitObjects(readRefs(repository), tips, line[line.length / 2]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public IdSet reachedFrom(long... tops) {
    IdBits reached = new IdBits();
    for (var front = new LongArrayList(tops); !front.isEmpty(); ) {
      long id = front.popLong();
      if (reached.add(id)) {
        front.addElements(front.size(), refsOf(id));
      }
    }
    return reached.toSet();
  }

  public long[] refsOf(long id) {
    return refs.getOrDefault(id, new long[0]);
  }

  private static Long2ObjectMap<long[]> readRefs(Path repository) throws IOException {
    List<ProcessBuilder> pipeline =
        List.of(
            git(
                repository,
                "rev-list",
                "--all",
                "--objects",
                "--no-object-names",
                "--filter=blob:none"),
            git(repository, "cat-file", "--batch"));
    var refs = new Long2ObjectLinkedOpenHashMap<long[]>();
    try (var in =
        new BufferedInputStream(
            ProcessBuilder.startPipeline(pipeline).getLast().getInputStream())) {
      for (String head = line(in); !head.isEmpty(); head = line(in)) {
        byte[] body = in.readNBytes(Integer.parseInt(head.substring(head.lastIndexOf(' ') + 1)));
        in.skipNBytes(1);
        refs.put(id(head), head.contains(" tree ") ? entries(body) : treeAndParents(body));
      }
    }
    return refs;
  }

  private static long[] entries(byte[] tree) {
    String text = new String(tree, ISO_8859_1);
    var ids = new LongArrayList();
    for (int at = 0; at < tree.length; ) {
      int hash = text.indexOf(0, at) + 1;
      if (!text.startsWith(SUBMODULE, at)) {
        ids.add(ByteBuffer.wrap(tree).getLong(hash) >>> 3);
      }
      at = hash + HASH_BYTES;
    }
    return ids.toLongArray();
  }

  private static long[] treeAndParents(byte[] commit) {
    return new String(commit, ISO_8859_1)
        .lines()
        .takeWhile(line -> line.startsWith("tree ") || line.startsWith("parent "))
        .mapToLong(line -> id(line.substring(line.indexOf(' ') + 1)))
        .toArray();
  }

  private static long[] ids(Path repository, String... command) throws IOException {
    try (var lines = git(repository, command).start().inputReader()) {
      long[] ids = lines.lines().mapToLong(GitObjects::id).toArray();
      if (ids.length == 0) {
        throw new IllegalArgumentException(repository + " is no git repository with a commit");
      }
      return ids;
    }
  }

  private static ProcessBuilder git(Path repository, String... command) {
    var prefix = Stream.of("git", "-C", repository.toString());
    return new ProcessBuilder(Stream.concat(prefix, Stream.of(command)).toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  private static String line(InputStream in) throws IOException {
    var line = new StringBuilder();
    for (int next = in.read(); next >= 0 && next != '\n'; next = in.read()) {
      line.append((char) next);
    }
    return line.toString();
  }

  private static long id(String hash) {
    return Long.parseUnsignedLong(hash, 0, 16, 16) >>> 3;
  }
}
