package winnow.backup.continuous;

import com.google.common.base.Suppliers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import winnow.backup.DirectClient;
import winnow.backup.Workers;
import winnow.backup.folder.BadFile;
import winnow.backup.folder.Catalog;
import winnow.backup.folder.SeenFile;
import winnow.backup.folder.Stretch;
import winnow.platform.TrustedPaths;
import winnow.transfer.Pass;

/**
 * A process that copies some partitions of a backup's scans, so that a base need not pass through
 * one machine. The backup copies whatever no assistant takes, and alone decides that a scan counts.
 */
public record Assistant(DirectClient cluster, Path folder, Consumer<String> notes) {
  private static final Duration CATALOG_AGE = Duration.ofSeconds(2);

  /** Copies every partition that a scan lacks now, and that no other process is at. */
  public void copyWhatIsLeft() {
    long founded = cluster.call(transferClient -> transferClient.cluster().topology().founded());
    Catalog catalog = Catalog.read(TrustedPaths.require(folder));
    if (catalog.founded() != founded) {
      throw new BadFile(folder, "holds the backup of another database");
    }
    catalog.toScan().stream().filter(Stretch::hasObjects).forEach(this::copy);
  }

  private void copy(Stretch stretch) {
    Supplier<List<Stretch>> wanted =
        Suppliers.memoizeWithExpiration(() -> Catalog.read(folder).toScan(), CATALOG_AGE);
    Pass pass = stretch.pass();
    var scan =
        new PartitionScan(
            cluster, folder, pass, notes, () -> ScanTaker.requireAmong(wanted.get(), stretch));
    Workers.each(
        Catalog.read(folder).partitions(),
        Workers.READERS,
        partition ->
            scan.copy(
                partition,
                stretch.objectsFile(partition),
                () -> new SeenFile(folder, stretch, partition).add(pass.seen())));
  }
}
