package winnow.cli.operator;

import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.backup.continuous.EarlierCopies;
import winnow.backup.continuous.Subtree;
import winnow.backup.continuous.SubtreeRestore;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.gateway.Refusal;
import winnow.model.IdSet;
import winnow.model.Ids;
import winnow.model.message.Api;
import winnow.platform.Folders;
import winnow.platform.TrustedPaths;
import winnow.transfer.TransferFailure;
import winnow.v1.Failure;
import winnow.v1.ReadRequest;
import winnow.v1.StoredObject;

@Command(
    name = "restore-subtree",
    description =
        "Brings reclaimed objects back from a backup, with all below them, under new ids.")
public final class RestoreSubtreeCommand extends ClusterCommand {
  @Parameters(
      paramLabel = "ID",
      arity = "1..*",
      converter = WholeNumber.class,
      description = "Name all in one command, so that what they share comes back once.")
  List<Long> ids = List.of();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description = "The folder or s3://BUCKET/PREFIX that 'backup' writes.")
  BackupPlace place = BackupPlace.NONE;

  @Mixin BackupPlace.Access access = new BackupPlace.Access();

  @Option(
      names = "--under",
      required = true,
      paramLabel = "PARENT",
      converter = WholeNumber.class,
      description = "Gets a reference at the end of its list. The root is 0.")
  long parent;

  @Option(
      names = "--at",
      paramLabel = "TID",
      converter = WholeNumber.class,
      description = "The state to take. Without it, the last before any of them was reclaimed.")
  @Nullable Long at;

  @Option(
      names = "--map",
      paramLabel = "FILE",
      description = "A new file, which gets each old id and its new id on a line.")
  @Nullable Path map;

  @Option(
      names = "--restored-from-it",
      description = "Takes the backup of the database that this one was restored from.")
  boolean restoredFromIt;

  @Option(
      names = "--lost-as-empty",
      description = "Gives an empty body to each object whose body is lost in the backup.")
  boolean lostAsEmpty;

  @Option(
      names = "--again",
      description = "Links a copy although the database has an earlier run's.")
  boolean again;

  @Option(
      names = "--without",
      paramLabel = "ID",
      split = ",",
      converter = WholeNumber.class,
      description =
          "Leaves out an object, such as a former parent, and drops the references to it.")
  List<Long> without = List.of();

  @Option(
      names = "--with-parents",
      description =
          "Also restores deleted former parents that the objects refer to, with all that is in them.")
  boolean withParents;

  @Override
  int run(WinnowClient client, Screen screen) {
    long[] tops = ids.stream().mapToLong(id -> id).distinct().toArray();
    if (tops.length > Api.MAX_RELINKED) {
      return screen.refuse("one run restores at most " + Api.MAX_RELINKED + " ids");
    }
    if (!Collections.disjoint(ids, without)) {
      return screen.refuse("--without names an object that is also to be restored");
    }
    if (client.status().getBodiesHoldIds()) {
      return screen.refuse(
          "the application has declared that its bodies hold ids, and this command gives new ids and changes no body. Restore the backup into a new cluster with 'winnow restore --at TID', and copy the objects through the application");
    }
    StoredObject under = client.read(parent);
    if (under.getState() != StoredObject.State.PRESENT) {
      return screen.refuse("the parent " + parent + " is not an object in this database");
    }
    if (map != null && Folders.exists(map)) {
      return screen.refuse(map + " exists; give --map a new file");
    }
    for (Path draft : drafts()) {
      Map<Long, Long> copies = topsIn(draft);
      if (copies.size() == tops.length && under.getRefsList().containsAll(copies.values())) {
        nameMap(draft);
        return reportEarlierRun(client, screen, copies);
      }
    }
    OptionalLong tid = at == null ? OptionalLong.empty() : OptionalLong.of(at);
    BackupFiles files = access.open(place, note -> screen.note("winnow: " + note));
    Catalog catalog = Catalog.read(files, note -> screen.note("winnow: " + note));
    if (catalog.founded() != client.status().getFounded() && !restoredFromIt) {
      return screen.refuse(
          files
              + " holds the backup of another database, whose ids may mean other objects. If this"
              + " database was restored from that one, add --restored-from-it");
    }
    Subtree subtree =
        screen.whileWaiting(
            "reading the backup",
            () -> new Subtree(client, files, catalog, tid, IdSet.of(Longs.toArray(without)), tops));
    subtree.notes().forEach(note -> screen.note("winnow: " + note));
    if (at == null && isOfALostHistory(client, subtree.tid())) {
      return screen.refuse(
          "the backup's last state with these objects is at TID %d, which a forced recovery has lost. Give --at a TID that the recovery kept; %s"
              .formatted(subtree.tid(), catalog.describeCoverage()));
    }
    IdSet parents = withParents ? new IdSet() : subtree.formerParents(client);
    if (!parents.isEmpty()) {
      // Nobody needs to decide about the parents of a top that is back already.
      if (!again) {
        new EarlierCopies(client).requireNoneUnder(under, subtree);
      }
      return screen.refuse(
          "the objects refer to %s, which may have been their parents, or only shared. Those were deleted too, and would come back with all that was in them: %s in all. Leave them out with --without, or add --with-parents"
              .formatted(TransferFailure.some(parents), Figures.objects(subtree.objects())));
    }
    String lost = TransferFailure.some(subtree.lost());
    if (!subtree.lost().isEmpty() && !lostAsEmpty) {
      return screen.refuse(
          "these objects' bodies were damaged in every copy: "
              + lost
              + ". An earlier --at may have older versions. With --lost-as-empty they come back empty");
    }
    if (!again) {
      new EarlierCopies(client).requireNone(under, subtree);
    }
    SubtreeRestore graft = new SubtreeRestore(client, subtree);
    long linked =
        screen.whileWaiting(
            "committing", () -> graft.linkUnder(parent, again, () -> draftMap(graft)));
    nameMap(draftOf(graft));

    long top = graft.newId(tops[0]);
    screen.result(
        present(top),
        () -> {
          screen.line(
              "Restored %s as of TID %d, which refer to %s that the database still has."
                  .formatted(
                      Figures.objects(subtree.objects()),
                      subtree.tid(),
                      Figures.objects(subtree.shared())));
          for (long id : tops) {
            screen.line(
                "Object %d is now %d, and %d refers to it as of TID %d."
                    .formatted(id, graft.newId(id), parent, linked));
          }
          screen.line(
              "Not restored: their old ids, the parent's body and order, and other objects' references to them. No id inside a body was changed.");
        });
    if (!subtree.lost().isEmpty()) {
      screen.note(
          "winnow: the copies of these objects are empty, since their bodies are lost: " + lost);
    }
    List<Long> copies = Arrays.stream(tops).mapToObj(graft::newId).toList();
    return RescueEnding.isAllKept(client, screen, RescueEnding.ofLinks(copies, linked))
            && subtree.lost().isEmpty()
        ? 0
        : 1;
  }

  private int reportEarlierRun(WinnowClient client, Screen screen, Map<Long, Long> copies) {
    long top = Objects.requireNonNull(copies.get(ids.getFirst()));
    screen.result(
        present(top),
        () ->
            copies.forEach(
                (id, copy) ->
                    screen.line(
                        "An earlier run has restored object %d as %d, and %d refers to it."
                            .formatted(id, copy, parent))));
    var made = RescueEnding.ofLinks(List.copyOf(copies.values()), client.status().getTid());
    return RescueEnding.isAllKept(client, screen, made) ? 0 : 1;
  }

  private static StoredObject present(long top) {
    return StoredObject.newBuilder().setId(top).setState(StoredObject.State.PRESENT).build();
  }

  /** Those of other runs with this map. Earlier releases put no id in the name. */
  private List<Path> drafts() {
    if (map == null) {
      return List.of();
    }
    String name = Pattern.quote(String.valueOf(map.getFileName())) + "(\\.\\d+)?\\.partial";
    try (Stream<Path> files = Files.list(Folders.parent(map))) {
      return files.filter(file -> String.valueOf(file.getFileName()).matches(name)).toList();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the folder of " + map + ": " + e, e);
    }
  }

  /** The tops' new ids, by their old ones, in the map that an interrupted run has left. */
  private Map<Long, Long> topsIn(Path draft) {
    Set<Long> tops = Set.copyOf(ids);
    Map<Long, Long> copies = new TreeMap<>();
    try (Stream<String> lines =
        Files.lines(TrustedPaths.require(draft), StandardCharsets.ISO_8859_1)) {
      lines
          .map(line -> line.split(" ", 2))
          .filter(pair -> pair.length == 2)
          .forEach(
              pair -> {
                Long old = Longs.tryParse(pair[0]);
                Long copy = Longs.tryParse(pair[1]);
                // New ids are higher. A lower one is what remains of a line that was cut short.
                if (old != null && copy != null && tops.contains(old) && copy > old) {
                  copies.putIfAbsent(old, copy);
                }
              });
      return copies;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + draft + ": " + e, e);
    }
  }

  /** The new ids are nowhere else, so they are durable before the subtree is linked. */
  private void draftMap(SubtreeRestore graft) {
    if (map != null) {
      Path draft = draftOf(graft);
      try (Writer lines = Files.newBufferedWriter(TrustedPaths.require(draft))) {
        for (long old : graft.oldIds().toArray()) {
          lines.write(old + " " + graft.newId(old) + "\n");
        }
        lines.flush();
        Folders.sync(draft);
        Folders.sync(Folders.parent(map));
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write " + draft + ": " + e, e);
      }
    }
  }

  private void nameMap(Path draft) {
    if (map != null) {
      try {
        Files.move(draft, map);
        Folders.sync(Folders.parent(map));
      } catch (IOException e) {
        throw new UncheckedIOException(
            "the subtree is linked, but " + draft + " cannot be renamed: " + e, e);
      }
    }
  }

  /** Each run has its own, since any of them may be the one that links. */
  private Path draftOf(SubtreeRestore graft) {
    return Path.of(map + "." + graft.newId(ids.getFirst()) + ".partial");
  }

  /** A backup that has not run since a recovery does not know of it. */
  private static boolean isOfALostHistory(WinnowClient client, long tid) {
    try {
      client.versions(ReadRequest.newBuilder().setAt(tid).addIds(Ids.ROOT).build());
      return false;
    } catch (WinnowException e) {
      if (e.error() != Failure.Error.SNAPSHOT_TOO_OLD) {
        throw e;
      }
      return e.failure().getMessage().equals(Refusal.ofLostHistory(tid).getMessage());
    }
  }
}
