package winnow.backup.continuous;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import winnow.backup.DirectClient;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.Stretch;

/**
 * A process that copies some partitions of a backup's scans, so that a base need not pass through
 * one machine. The backup copies whatever no assistant takes, and alone decides that a scan counts.
 */
public record Assistant(
    DirectClient cluster, BackupFiles files, ReadLimit limit, Consumer<String> notes) {
  private static final Duration CATALOG_AGE = Duration.ofSeconds(2);

  /** Copies every partition that a scan lacks now, and that no process has begun. */
  public void copyWhatIsLeft() {
    long founded = cluster.call(transferClient -> transferClient.cluster().topology().founded());
    files.storage().requireTrusted();
    Catalog catalog = Catalog.read(files);
    if (catalog.founded() != founded) {
      throw files.bad("", "holds the backup of another database");
    }
    if (Catalog.isOld(files)) {
      // The backup has yet to take up this folder of an earlier release.
      return;
    }
    catalog.toScan().stream()
        .filter(Stretch::hasObjects)
        .forEach(it -> copy(it, catalog.partitions()));
  }

  private void copy(Stretch stretch, int partitions) {
    Supplier<List<Stretch>> wanted =
        Suppliers.memoizeWithExpiration(() -> Catalog.read(files).toScan(), CATALOG_AGE);
    Runnable ifWanted = () -> ScanTaker.requireAmong(wanted.get(), stretch);
    new PartitionScan(cluster, files, stretch, stretch.pass(), limit, notes, ifWanted)
        .copyUnclaimed(partitions);
  }
}
