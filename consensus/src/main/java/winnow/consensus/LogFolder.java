package winnow.consensus;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.consensus.disk.SetAside;
import winnow.consensus.restart.Condition;
import winnow.model.LedgerMembers;
import winnow.platform.Folders;
import winnow.runtime.Consensus.Place;
import winnow.runtime.Damaged;

/**
 * Ratis's files. Ratis refuses to start on a torn or damaged log, trusts any log to agree with the
 * saved state, and never fsyncs a folder; this class makes up for all three.
 */
final class LogFolder {
  private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
  private static final Pattern CLOSED_SEGMENT = Pattern.compile("log_\\d+-(\\d+)");

  private final RatisConsensus.Settings settings;
  private final MemberFile member;
  private final Path current;
  private final SetAside aside;
  private volatile long firstIndex;

  // What the log's writer saw when it last synced the folder.
  private @Nullable Path syncedSegment;
  private @Nullable FileTime syncedAt;

  LogFolder(RatisConsensus.Settings settings, MemberFile member) {
    this.settings = settings;
    this.member = member;
    this.current =
        settings.folder().resolve(settings.groupId().getUuid().toString()).resolve("current");
    this.aside = new SetAside(current.resolveSibling("set-aside"));
  }

  /**
   * Leaves only an unbroken run of entries that carries on from the saved state. Ratis must be
   * closed.
   *
   * @param members the list in the saved state, or a later one that has committed
   * @return whether entries after {@code saved} were lost to damage
   */
  boolean reconcile(Place saved, LedgerMembers members) throws IOException {
    member.load();
    requireSameNumberOfMembers();
    Files.createDirectories(current);
    List<Segment> all = Segment.readAll(current);
    boolean hasTerm = hasReadableTerm();
    boolean termLost = !hasTerm && !all.isEmpty();
    List<Segment> kept = termLost ? List.of() : runFrom(saved, all);
    boolean damaged = termLost || losesEntries(saved, all, kept);
    if (damaged) {
      recordDamage(members.isChanged() ? members.everyone() : settings.members());
    }
    firstIndex = kept.isEmpty() ? saved.index() + 1 : kept.getFirst().first();
    Files.deleteIfExists(current.resolve(Segment.FRESH_COPY));
    for (Segment segment : all) {
      if (kept.contains(segment)) {
        segment.seal(aside);
      } else {
        segment.drop(aside);
      }
    }
    if (!hasTerm) {
      MoreFiles.deleteDirectoryContents(current);
    }
    setMembers(saved, members);
    for (Path folder : List.of(current, current.resolve(".."), settings.folder())) {
      Folders.sync(folder);
    }
    Folders.sync(settings.folder().resolve(".."));
    return damaged;
  }

  /**
   * Ratis starts from the list in these files, unless the log has a later one. What it wrote there
   * may name an entry that is gone, or the members of another start.
   */
  private void setMembers(Place saved, LedgerMembers members) throws IOException {
    Path file = current.resolve("raft-meta.conf");
    Files.deleteIfExists(file);
    Files.deleteIfExists(current.resolve("raft-meta.bootstrap"));
    if (members.isChanged() && !saved.equals(Place.START)) {
      if (!hasReadableTerm()) {
        // Ratis would begin with this itself, but only in an empty folder.
        Files.writeString(current.resolve("raft-meta"), "term=0\nvotedFor=\n");
      }
      Files.write(file, RaftPeers.entryAt(saved, members).toByteArray());
    }
  }

  /** Where the log began after the last {@link #reconcile}. */
  long firstIndex() {
    return firstIndex;
  }

  /** Call once the member is proven: the others then have all that it gave up. */
  boolean deleteSetAside() throws IOException {
    aside.delete();
    return true;
  }

  /** Ratis's own record of the members is all that a folder of 0.1.0 has. */
  private void requireSameNumberOfMembers() throws IOException {
    Path file = current.resolve("raft-meta.conf");
    if (member.knowsItsSeat() || !Folders.exists(file)) {
      return;
    }
    try {
      int had =
          LogEntryProto.parseFrom(Files.readAllBytes(file)).getConfigurationEntry().getPeersCount();
      if (had > 0 && had != settings.members().size()) {
        throw member.wrongSeat("one of " + had + " members");
      }
    } catch (InvalidProtocolBufferException e) {
      LOG.warn("{} is damaged, and will be written again", file);
    }
  }

  private static List<Segment> runFrom(Place saved, List<Segment> all) {
    List<Segment> run = new ArrayList<>();
    for (Segment segment : all) {
      if (segment.isEmpty()) {
        continue;
      }
      if (!run.isEmpty() && segment.first() != run.getLast().last() + 1) {
        if (run.getLast().last() > saved.index()) {
          break;
        }
        run.clear();
      }
      run.add(segment);
    }
    boolean carriesOn =
        run.stream().anyMatch(segment -> segment.holds(saved))
            || (!run.isEmpty() && run.getFirst().first() == saved.index() + 1);
    return carriesOn ? run : List.of();
  }

  /**
   * A log that ends before the saved state, or contradicts it, was overtaken by a copy: no loss.
   */
  private static boolean losesEntries(Place saved, List<Segment> all, List<Segment> kept) {
    if (!all.isEmpty() && all.getLast().isShort()) {
      return true;
    }
    boolean overtaken =
        kept.isEmpty()
            && all.stream()
                .anyMatch(each -> each.first() <= saved.index() && saved.index() < each.last());
    return !overtaken
        && all.stream()
            .anyMatch(
                each -> !each.isEmpty() && each.last() > saved.index() && !kept.contains(each));
  }

  private void recordDamage(List<String> members) throws IOException {
    if (members.size() == 1) {
      throw new Damaged(
          "the ledger's log in "
              + current
              + " is damaged and there is no other member to copy from; restore a backup");
    }
    LOG.error("the ledger's log in {} is damaged; the other members will refill it", current);
    member.setCondition(Condition.DAMAGED);
  }

  private boolean hasReadableTerm() throws IOException {
    Path file = current.resolve("raft-meta");
    if (!Folders.exists(file)) {
      return false;
    }
    List<String> lines = Files.readAllLines(file, StandardCharsets.ISO_8859_1);
    return lines.stream().anyMatch(line -> line.matches("term=\\d{1,18}"))
        && lines.stream().anyMatch(line -> line.matches("votedFor=[\\w-]*"));
  }

  /** Makes the term and vote durable, which Ratis replaces by a rename. */
  void syncNames() throws IOException {
    Folders.sync(current);
  }

  /** The log's writer calls this before each fsync, so that no entry lies in an unnamed file. */
  void syncNewSegment() throws IOException {
    FileTime modified = Files.getLastModifiedTime(current);
    // A folder's time is coarse, and a truncation can reuse a name: neither test is enough alone.
    if (syncedSegment == null || !modified.equals(syncedAt) || !Folders.exists(syncedSegment)) {
      try (Stream<Path> files = Files.list(current)) {
        syncedSegment = files.filter(LogFolder::isOpenSegment).findAny().orElse(null);
      }
      syncedAt = modified;
      Folders.sync(current);
    }
  }

  /** The files that are no longer written to, by the index of their last entries. */
  NavigableMap<Long, Path> closedSegments() throws IOException {
    NavigableMap<Long, Path> byLast = new TreeMap<>();
    try (Stream<Path> files = Files.list(current)) {
      files.forEach(
          file -> {
            Matcher name = CLOSED_SEGMENT.matcher(file.getFileName().toString());
            if (name.matches()) {
              byLast.put(Long.parseLong(name.group(1)), file);
            }
          });
    }
    return byLast;
  }

  static boolean isOpenSegment(Path file) {
    return file.getFileName().toString().startsWith("log_inprogress_");
  }
}
