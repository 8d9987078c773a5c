package winnow.consensus;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.ratis.util.AtomicFileOutputStream;
import winnow.consensus.restart.Condition;
import winnow.consensus.restart.Seat;
import winnow.platform.Folders;

/** What a member records about itself beside Ratis's files. Thread-safe. */
final class MemberFile {
  private static final int FORMAT = 3;
  private static final int FIRST_WITH_CHECKSUM = 3;
  private static final String CHECKSUM = "crc32c ";

  private final Path file;
  private final String clusterId;
  private final Seat given;
  private final RestoredMark mark;
  private volatile boolean restored;
  private volatile Seat seat;
  private volatile boolean knowsItsSeat;
  private volatile Condition condition = Condition.EMPTY;
  private volatile long epochAbove;

  MemberFile(RatisConsensus.Settings settings) {
    this.file = settings.folder().resolve("member");
    this.clusterId = settings.clusterId();
    given = Seat.of(settings.self(), settings.members());
    seat = given;
    mark = new RestoredMark(settings.folder());
    restored = mark.isSet();
  }

  synchronized void load() throws IOException {
    if (!Folders.exists(file)) {
      return;
    }
    String text = Files.readString(file, StandardCharsets.ISO_8859_1);
    Matcher fields =
        Pattern.compile(
                "format (\\d{1,9})\n(?:(.*)\n(EMPTY|DAMAGED|WHOLE)\n(\\d{1,18})\n(?:member (\\d{1,9}) of (\\d{1,9})\n)?)?")
            .matcher(text);
    boolean readable = fields.lookingAt();
    if (readable && Integer.parseInt(fields.group(1)) > FORMAT) {
      throw new IllegalStateException(
          "%s has format %s and this version reads up to format %d; upgrade this node"
              .formatted(file, fields.group(1), FORMAT));
    }
    if (!readable || fields.group(2) == null || !passesChecksum(text, fields)) {
      condition = Condition.DAMAGED;
      return;
    }
    if (!fields.group(2).equals(clusterId)) {
      throw new IllegalStateException(
          "%s belongs to cluster %s, not %s; give this node its own folder or a new one, and keep this"
              .formatted(file.getParent(), fields.group(2), clusterId));
    }
    knowsItsSeat = fields.group(5) != null;
    if (knowsItsSeat) {
      seat = new Seat(Integer.parseInt(fields.group(5)), Integer.parseInt(fields.group(6)));
    }
    condition = Condition.valueOf(fields.group(3));
    epochAbove = Long.parseLong(fields.group(4));
  }

  /** False for a new folder, and for one that no release after 0.1.0 has written to. */
  boolean knowsItsSeat() {
    return knowsItsSeat;
  }

  Seat seat() {
    return seat;
  }

  IllegalStateException wrongSeat(String was) {
    return new IllegalStateException(
        ("%s is the folder of %s, but --ledgers makes this node %s. Give the list that the other"
                + " members have, in their order. To change the members, use 'winnow ledger'")
            .formatted(file.getParent(), was, given));
  }

  Condition condition() {
    return condition;
  }

  long epochAbove() {
    return epochAbove;
  }

  boolean isRestored() {
    return restored;
  }

  synchronized void setRestored(boolean next) throws IOException {
    if (next && !restored) {
      mark.set();
    } else if (!next && restored) {
      mark.clear();
    }
    restored = next;
  }

  synchronized void setCondition(Condition next) throws IOException {
    if (next != condition || !knowsItsSeat) {
      write(next, epochAbove);
    }
  }

  synchronized void setSeat(Seat next) throws IOException {
    seat = next;
    write(condition, epochAbove);
  }

  synchronized void raiseEpoch(long above) throws IOException {
    if (above > epochAbove) {
      write(condition, above);
    }
  }

  /** An older file has none. A damaged epoch would spread to the others. */
  private static boolean passesChecksum(String text, Matcher fields) {
    return text.equals(withChecksum(fields.group()))
        || (Integer.parseInt(fields.group(1)) < FIRST_WITH_CHECKSUM && !text.contains(CHECKSUM));
  }

  private static String withChecksum(String fields) {
    return fields
        + CHECKSUM
        + Hashing.crc32c().hashString(fields, StandardCharsets.ISO_8859_1)
        + "\n";
  }

  private void write(Condition nextCondition, long nextEpoch) throws IOException {
    try (AtomicFileOutputStream out = new AtomicFileOutputStream(file.toFile())) {
      String text =
          "format %d\n%s\n%s\n%d\n%s\n"
              .formatted(FORMAT, clusterId, nextCondition, nextEpoch, seat);
      out.write(withChecksum(text).getBytes(StandardCharsets.ISO_8859_1));
    }
    Folders.sync(Folders.parent(file));
    knowsItsSeat = true;
    condition = nextCondition;
    epochAbove = nextEpoch;
  }
}
