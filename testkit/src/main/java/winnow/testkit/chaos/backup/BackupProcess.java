package winnow.testkit.chaos.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import winnow.backup.DirectClient;
import winnow.backup.continuous.Backup;
import winnow.transfer.TransferFailure;

/** Backs up a local cluster to a folder, with bases and expiry within a run's length. */
public final class BackupProcess {
  static final Backup.Retention RETENTION =
      new Backup.Retention(Duration.ofSeconds(60), Duration.ofSeconds(45));

  private BackupProcess() {}

  public static void main(String[] args) {
    Thread.ofPlatform().daemon().start(BackupProcess::endWithParent);
    DirectClient cluster = DirectClient.local(Path.of(args[0]));
    while (true) {
      try {
        new Backup(cluster, Path.of(args[1]), RETENTION, System.out::println).awaitEnd();
      } catch (TransferFailure e) {
        // The cluster was out of reach at the start. Later it waits by itself.
        System.out.println(e.getMessage());
      } catch (RuntimeException e) {
        System.out.println(e);
        System.exit(1);
      }
    }
  }

  private static void endWithParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      // The parent has gone all the same.
    }
    System.exit(1);
  }
}
