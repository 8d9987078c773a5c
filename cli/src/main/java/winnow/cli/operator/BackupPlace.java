package winnow.cli.operator;

import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;
import winnow.backup.folder.BackupFiles;
import winnow.backup.folder.BackupKey;
import winnow.backup.storage.BucketAddress;
import winnow.backup.storage.BucketStorage;
import winnow.backup.storage.FolderStorage;
import winnow.backup.storage.Patience;
import winnow.backup.storage.Storage;
import winnow.platform.SetupFailure;
import winnow.server.node.GivenPaths;

/** A folder or a bucket, as --to and --from name it. */
public record BackupPlace(BiFunction<Optional<URI>, Patience, Storage> opening) {
  public static final BackupPlace NONE = inFolder(Path.of(""));

  public static BackupPlace parse(String text) {
    if (!text.startsWith(BucketAddress.SCHEME)) {
      return inFolder(GivenPaths.parse(text, "local paths and s3://BUCKET/PREFIX"));
    }
    BucketAddress address = BucketAddress.parse(text);
    return new BackupPlace((endpoint, patience) -> new BucketStorage(address, endpoint, patience));
  }

  private static BackupPlace inFolder(Path folder) {
    return new BackupPlace(
        (endpoint, _) -> {
          if (endpoint.isPresent()) {
            throw new SetupFailure(
                "--endpoint is for s3://BUCKET/PREFIX, and " + folder + " names a local folder.");
          }
          return new FolderStorage(folder);
        });
  }

  /** The options that every command with a backup has. */
  public static final class Access {
    private static final Duration LONGEST_OUTAGE = Duration.ofMinutes(5);

    @Option(
        names = "--endpoint",
        paramLabel = "URL",
        converter = Endpoint.class,
        description = "The bucket's server, if it is not Amazon's.")
    @Nullable URI endpoint;

    @Option(
        names = "--key-file",
        paramLabel = "FILE",
        description = "The key of an encrypted backup, as 'openssl rand -hex 32' makes one.")
    @Nullable Path keyFile;

    /** For a command that ends. {@code notes} hears of a bucket's outages. */
    public BackupFiles open(BackupPlace place, Consumer<String> notes) {
      return open(place, new Patience(LONGEST_OUTAGE, notes));
    }

    public BackupFiles open(BackupPlace place, Patience patience) {
      Optional<BackupKey> key = Optional.ofNullable(keyFile).map(BackupKey::read);
      return new BackupFiles(place.opening().apply(Optional.ofNullable(endpoint), patience), key);
    }
  }

  /** Its error does not quote the text, which may hold a password. */
  static final class Endpoint implements ITypeConverter<URI> {
    @Override
    public URI convert(String text) {
      try {
        URI url = new URI(text);
        if (url.getHost() != null
            && Set.of("http", "https").contains(String.valueOf(url.getScheme()))
            && url.getUserInfo() == null
            && url.getQuery() == null) {
          return url;
        }
      } catch (URISyntaxException _) {
        // It is refused like any other.
      }
      throw new TypeConversionException(
          "write https://HOST:PORT or http://HOST:PORT. Keys go in the environment");
    }
  }
}
