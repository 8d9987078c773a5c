package winnow.cli;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Follower;
import winnow.backup.continuous.Restore;
import winnow.backup.continuous.Share;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.FolderCheck;
import winnow.backup.storage.Patience;
import winnow.cli.operator.BackupPlace;
import winnow.cli.operator.Reading;
import winnow.ledger.StandbyCalls.Stage;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;

@Command(name = "restore", description = "Restores a backup into a new cluster, paused.")
final class RestoreCommand extends TransferCommand implements Reading {
  static final String PAUSED =
      "Reclaiming is paused, as after every restore. Start it with 'winnow resume'.";

  /** A follower waits out any outage of a bucket, and after this time the status names it. */
  private static final Duration UNTIL_THE_STATUS_SAYS = Duration.ofSeconds(15);

  private static final String GO_ON = "give --follow to go on";

  private static final Pattern SHARE = Pattern.compile("([1-9][0-9]{0,3})/([1-9][0-9]{0,3})");

  @Option(
      names = "--from",
      required = true,
      paramLabel = "PLACE",
      description = "The folder or s3://BUCKET/PREFIX that 'backup' writes.")
  BackupPlace place = BackupPlace.NONE;

  @Mixin BackupPlace.Access access = new BackupPlace.Access();

  @Option(
      names = "--at",
      paramLabel = "TID",
      description = "The state to restore. Without it, the newest, or that of an interrupted run.")
  @Nullable Long at;

  @Option(
      names = "--check",
      description =
          "Only checks every file, and says which TIDs they cover. With --at, it checks that state alone. It needs no cluster.")
  boolean checkOnly;

  @Option(
      names = "--share",
      paramLabel = "I/N",
      description =
          "Loads only the Ith of N shares, so that N machines can load at once. It needs --at.")
  @Nullable String share;

  @Option(
      names = "--finish",
      paramLabel = "OBJECTS",
      description = "Opens the database after all shares. Give the sum of their objects, and --at.")
  @Nullable Long finish;

  @Option(
      names = "--follow",
      description =
          "Makes the cluster a standby, and applies the backup's log until 'promote'. Run again, it goes on where it was.")
  boolean follow;

  @Mixin Losses losses = new Losses();

  @Override
  public boolean onlyReads() {
    return checkOnly;
  }

  @Override
  public void run() {
    if (follow) {
      follow();
    } else if (share == null && finish == null) {
      restoreAll();
    } else if (at == null
        || checkOnly
        || losses.missingAsLost
        || (share != null && finish != null)) {
      throw new ParameterException(
          spec.commandLine(),
          "give one of --share and --finish, with --at, and without --check or --missing-as-lost");
    } else if (share != null) {
      loadShare(at, parse(share));
    } else if (finish != null) {
      DirectClient cluster = visitUnlessAStandby(GO_ON);
      Restore restore =
          new Restore(access.open(place, this::say), OptionalLong.of(at), Share.NONE, progress());
      sayRestored(
          "%,d objects as of TID %d".formatted(finish, at), restore.finish(cluster, finish));
    }
  }

  @Override
  boolean waitsForItsCluster() {
    return follow;
  }

  private void follow() {
    if (checkOnly || share != null || losses.missingAsLost || (finish != null && at == null)) {
      throw new ParameterException(
          spec.commandLine(),
          "give --follow without --check, --share or --missing-as-lost, and with --finish also --at");
    }
    DirectClient cluster = visit();
    switch (Follower.stageOf(cluster)) {
      case NO_STANDBY, LOADING -> loadStandby(cluster, access.open(place, this::say));
      case FOLLOWING, PROMOTED -> {}
    }
    if (Follower.stageOf(cluster) == Stage.FOLLOWING) {
      BackupFiles files = access.open(place, new Patience(UNTIL_THE_STATUS_SAYS, this::say));
      say("Following %s until 'winnow promote'.".formatted(files));
      new Follower(cluster, files, this::say).run(() -> true);
    }
    say("The standby has been promoted.");
  }

  private void loadStandby(DirectClient cluster, BackupFiles files) {
    Restore restore =
        at == null
            ? Restore.interruptedOrNewest(cluster, files, progress())
            : new Restore(
                files, OptionalLong.of(at), finish == null ? Share.ALL : Share.NONE, progress());
    restore.notes().forEach(this::say);
    say("Loading a standby as of TID %d.".formatted(restore.tid()));
    restore.loadStandby(cluster, finish == null ? OptionalLong.empty() : OptionalLong.of(finish));
    if (!restore.lost().isEmpty()) {
      say(
          "The backup has lost the bodies of these objects: "
              + TransferFailure.some(restore.lost()));
    }
  }

  private Share parse(String given) {
    Matcher parts = SHARE.matcher(given);
    if (parts.matches()) {
      var parsed = new Share(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
      if (parsed.number() <= parsed.count()) {
        return parsed;
      }
    }
    throw new ParameterException(spec.commandLine(), "--share is from 1/N to N/N, such as 3/16");
  }

  private void loadShare(long tid, Share own) {
    DirectClient cluster = visit();
    Restore restore =
        new Restore(access.open(place, this::say), OptionalLong.of(tid), own, progress());
    restore.notes().forEach(this::say);
    say(
        "Loaded this share's %d objects. When all shares are loaded, give their sum to --finish."
            .formatted(restore.loadShare(cluster)));
    Losses.failIfAny(restore.lost(), "An earlier TID may have them");
  }

  private void sayRestored(String state, List<String> settings) {
    say("Restored " + state + ". The index is being built.");
    say(PAUSED);
    settings.forEach(this::say);
  }

  /** Returns a clause that says which TIDs are covered. */
  private String checkEveryFile(BackupFiles files) {
    FolderCheck check = FolderCheck.of(files);
    String coverage = check.proven().describeCoverage();
    if (!check.flaws().isEmpty()) {
      throw new TransferFailure(
          "%s. The backup is not whole; %s".formatted(String.join(". ", check.flaws()), coverage));
    }
    return coverage;
  }

  private void restoreAll() {
    BackupFiles files = access.open(place, this::say);
    DirectClient cluster = checkOnly ? null : visitUnlessAStandby(GO_ON);
    String coverage = checkOnly && at == null ? "; " + checkEveryFile(files) : "";
    OptionalLong tid = at == null ? OptionalLong.empty() : OptionalLong.of(at);
    Restore restore =
        cluster != null && tid.isEmpty()
            ? Restore.interruptedOrNewest(cluster, files, progress())
            : new Restore(files, tid, progress());
    restore.notes().forEach(this::say);
    if (!losses.missingAsLost) {
      restore.requireNoneMissing();
    }
    String state = "%,d objects as of TID %d".formatted(restore.objects(), restore.tid());
    if (cluster == null) {
      say("The backup is sound for %s%s.".formatted(state, coverage));
    } else {
      say("Loading " + state + ".");
      sayRestored(state, restore.loadWithMissingAsLost(cluster));
    }
    if (restore.dangling().length > 0) {
      say(Losses.MISSING + " " + TransferFailure.some(IdSet.of(restore.dangling())));
    }
    Losses.failIfAny(restore.lost(), "An earlier TID may have them");
  }
}
