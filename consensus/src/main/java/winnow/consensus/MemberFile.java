package winnow.consensus;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.util.AtomicFileOutputStream;
import winnow.consensus.restart.Condition;
import winnow.platform.Folders;

/** What a member records about itself beside Ratis's files. Thread-safe. */
final class MemberFile {
  private static final int FORMAT = 1;

  private final Path file;
  private final String clusterId;
  private volatile Condition condition = Condition.EMPTY;
  private volatile long epochAbove;

  MemberFile(Path folder, String clusterId) {
    this.file = folder.resolve("member");
    this.clusterId = clusterId;
  }

  synchronized void load() throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    Matcher fields =
        Pattern.compile("format (\\d{1,9})\n(?:(.*)\n(EMPTY|DAMAGED|WHOLE)\n(\\d{1,18})\n)?")
            .matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    boolean readable = fields.lookingAt();
    if (readable && Integer.parseInt(fields.group(1)) != FORMAT) {
      throw new IllegalStateException(
          "%s has format %s and this version reads format %d; upgrade this node"
              .formatted(file, fields.group(1), FORMAT));
    }
    if (!readable || fields.group(2) == null) {
      condition = Condition.DAMAGED;
      return;
    }
    if (!fields.group(2).equals(clusterId)) {
      throw new IllegalStateException(
          "%s belongs to cluster %s, not %s; give this node its own folder or an empty one"
              .formatted(file.getParent(), fields.group(2), clusterId));
    }
    condition = Condition.valueOf(fields.group(3));
    epochAbove = Long.parseLong(fields.group(4));
  }

  Condition condition() {
    return condition;
  }

  long epochAbove() {
    return epochAbove;
  }

  synchronized void setCondition(Condition next) throws IOException {
    if (next != condition) {
      write(next, epochAbove);
    }
  }

  synchronized void raiseEpoch(long above) throws IOException {
    if (above > epochAbove) {
      write(condition, above);
    }
  }

  private void write(Condition nextCondition, long nextEpoch) throws IOException {
    try (AtomicFileOutputStream out = new AtomicFileOutputStream(file.toFile())) {
      String text =
          "format %d\n%s\n%s\n%d\n".formatted(FORMAT, clusterId, nextCondition, nextEpoch);
      out.write(text.getBytes(StandardCharsets.UTF_8));
    }
    Folders.sync(Folders.parent(file));
    condition = nextCondition;
    epochAbove = nextEpoch;
  }
}
