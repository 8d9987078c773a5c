package winnow.backup.storage;

import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.LegacyMd5Plugin;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * The keys under a prefix of an S3 bucket. Each file is one upload, so one that is cut off leaves
 * nothing behind. The server must honour {@code If-None-Match}, and list what it has acknowledged.
 */
public final class BucketStorage implements Storage {
  /** Begins the name of a file that tests the server. A killed run may leave one. */
  public static final String PROBE = "probe-";

  private static final int CONNECTIONS = 128;
  private static final int LARGE_BYTES = 64 << 10;
  private static final int DELETED_A_CALL = 1_000;
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** For calls that carry no file. A socket has no timeout for writing. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(5);

  /** A file may take any time on a slow link, as long as its bytes move. */
  private static final AwsRequestOverrideConfiguration ANY_TIME =
      AwsRequestOverrideConfiguration.builder().apiCallAttemptTimeout(Duration.ofDays(365)).build();

  /** A file is damaged if the server fails so many readings of it, and answers after each. */
  private static final int READINGS = 4;

  private static final Duration BETWEEN_READINGS = Duration.ofSeconds(1);

  private static final Set<String> PASSING_ERRORS =
      Set.of("InternalError", "RequestTimeout", "SlowDown");
  private static final int CONFLICT = 409;
  private static final int NAME_IS_TAKEN = 412;
  private static final int PAST_THE_END = 416;
  private static final int NOT_IMPLEMENTED = 501;
  private static final int NO_ROOM = 507;

  private final BucketAddress address;
  private final Optional<URI> endpoint;
  private final Patience patience;
  private final S3Client s3;

  /**
   * For large uploads. A slow link may take minutes to empty the socket's buffer, and the server is
   * silent until then, so only {@link WatchedUpload} gives these up.
   */
  private final S3Client patientS3;

  /** Without an endpoint, the library's usual settings name the server and the region. */
  public BucketStorage(BucketAddress address, Optional<URI> endpoint, Patience patience) {
    this.patience = patience;
    this.address = address;
    this.endpoint = endpoint;
    s3 = connect(SILENCE);
    patientS3 = connect(Duration.ofDays(1));
  }

  private S3Client connect(Duration silence) {
    S3ClientBuilder client =
        S3Client.builder()
            // Some servers delete nothing without this checksum.
            .addPlugin(LegacyMd5Plugin.create())
            .httpClientBuilder(
                Apache5HttpClient.builder().maxConnections(CONNECTIONS).socketTimeout(silence))
            .overrideConfiguration(calls -> calls.apiCallAttemptTimeout(LONGEST_ATTEMPT));
    endpoint.ifPresent(
        server -> client.endpointOverride(server).forcePathStyle(true).region(configuredRegion()));
    return callOnce("reach", "", client::build);
  }

  /** The machine's own region says nothing about another server, so nobody is asked for it. */
  private static Region configuredRegion() {
    return new AwsRegionProviderChain(
            new SystemSettingsRegionProvider(),
            new AwsProfileRegionProvider(),
            () -> Region.US_EAST_1)
        .getRegion();
  }

  @Override
  public boolean create(String name, byte[] bytes) {

    return call(
        "write",
        name,
        () -> {
          try {
            put(name, bytes, it -> it.ifNoneMatch("*"));
            return true;
          } catch (S3Exception e) {
            if (!hasStatus(e, NAME_IS_TAKEN)) {
              throw e;
            }
            // It may be this call's own first attempt, whose answer was lost.
            return holds(name, bytes);
          }
        });
  }

  /** A bucket without room fails as a full disk does. */
  private void put(String name, byte[] bytes, Consumer<PutObjectRequest.Builder> condition) {
    var request =
        condition.andThen(
            it -> it.bucket(address.bucket()).key(key(name)).overrideConfiguration(ANY_TIME));
    S3Client client = bytes.length < LARGE_BYTES ? s3 : patientS3;
    try {
      new WatchedUpload(bytes, Ticker.systemTicker()).send(body -> client.putObject(request, body));
    } catch (S3Exception e) {
      if (hasStatus(e, NO_ROOM) || codeOf(e).endsWith("QuotaExceeded")) {
        throw new BadFile(this, name, "cannot be written: " + reasonOf(e));
      }
      throw e;
    }
  }

  private boolean holds(String name, byte[] bytes) {
    try {
      return Arrays.equals(read(name), bytes);
    } catch (BadFile _) {
      // Its writer has deleted it again.
      return false;
    }
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    return get(name, it -> it.range("bytes=" + offset + "-" + (offset + length - 1)));
  }

  @Override
  public byte[] read(String name) {
    return get(name, _ -> {});
  }

  /**
   * A server that checks its files hands out no damaged bytes. It fails each reading of that key,
   * or breaks it off. Only its answers about another key tell this from an outage.
   */
  private byte[] get(String name, Consumer<GetObjectRequest.Builder> range) {
    return call(
        "read",
        name,
        () -> {
          for (int reading = 1; ; reading++) {
            try {
              return download(name, range)
                  .orElseThrow(() -> new BadFile(this, name, BadFile.MISSING));
            } catch (SdkException e) {
              if (!mayMeanDamage(e)) {
                throw e;
              }
              // This throws in an outage.
              var _ = download(PROBE, _ -> {});
              if (reading == READINGS) {
                throw new BadFile(
                    this, name, "cannot be read, although its server answers: " + reasonOf(e));
              }
              Uninterruptibles.sleepUninterruptibly(BETWEEN_READINGS);
            }
          }
        });
  }

  /** Empty if there is no such key. */
  private Optional<byte[]> download(String name, Consumer<GetObjectRequest.Builder> range) {
    var request =
        range.andThen(
            it -> it.bucket(address.bucket()).key(key(name)).overrideConfiguration(ANY_TIME));
    try {
      return Optional.of(s3.getObjectAsBytes(request).asByteArrayUnsafe());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    } catch (S3Exception e) {
      if (!hasStatus(e, PAST_THE_END)) {
        throw e;
      }
      return Optional.of(new byte[0]);
    }
  }

  /** A server that is silent, or asks for fewer calls, says nothing about the file. */
  private static boolean mayMeanDamage(SdkException failure) {
    return isOutage(failure)
        && !(failure instanceof S3Exception answer && answer.isThrottlingException())
        && Throwables.getCausalChain(failure).stream()
            .noneMatch(InterruptedIOException.class::isInstance);
  }

  /** It lists, since the answer to HEAD does not tell a missing file from a missing bucket. */
  @Override
  public OptionalLong size(String name) {
    return call(
        "look for",
        name,
        () ->
            s3
                .listObjectsV2Paginator(
                    it -> it.bucket(address.bucket()).prefix(key(name)).delimiter("/"))
                .contents()
                .stream()
                .filter(it -> it.key().equals(key(name)))
                .mapToLong(it -> it.size())
                .findAny());
  }

  @Override
  public SortedMap<String, Long> list(String folder) {
    String prefix = key(folder.isEmpty() ? "" : folder + "/");
    return call(
        "list",
        folder,
        () -> {
          SortedMap<String, Long> sizes = new TreeMap<>();
          for (var page :
              s3.listObjectsV2Paginator(
                  it -> it.bucket(address.bucket()).prefix(prefix).delimiter("/"))) {
            page.commonPrefixes().stream()
                .map(it -> it.prefix().substring(prefix.length(), it.prefix().length() - 1))
                .forEach(name -> sizes.put(name, NO_FILE));
            page.contents()
                .forEach(it -> sizes.put(it.key().substring(prefix.length()), it.size()));
          }
          // A console makes a folder as an empty key.
          sizes.remove("");
          return sizes;
        });
  }

  @Override
  public void deleteFiles(String folder, Predicate<String> chosen) {
    String prefix = folder.isEmpty() ? "" : folder + "/";
    deleteVersions(prefix, "/", key -> chosen.test(key.substring(key(prefix).length())));
  }

  @Override
  public void deleteFolder(String name) {
    deleteVersions(name + "/", null, _ -> true);
  }

  /** It deletes by version, since a bucket with versioning would otherwise keep the bytes. */
  private void deleteVersions(String prefix, @Nullable String delimiter, Predicate<String> keys) {
    // All are listed first, since a listing cannot go on from a version that is gone.
    List<ObjectIdentifier> versions =
        call(
            "list the versions of",
            prefix,
            () ->
                s3
                    .listObjectVersionsPaginator(
                        it -> it.bucket(address.bucket()).prefix(key(prefix)).delimiter(delimiter))
                    .stream()
                    .flatMap(
                        page ->
                            Stream.concat(
                                page.versions().stream()
                                    .map(it -> version(it.key(), it.versionId())),
                                page.deleteMarkers().stream()
                                    .map(it -> version(it.key(), it.versionId()))))
                    .filter(it -> keys.test(it.key()))
                    .toList());
    List<String> refusals = new ArrayList<>();
    for (List<ObjectIdentifier> some : Lists.partition(versions, DELETED_A_CALL)) {
      refusals.addAll(call("delete", prefix, () -> delete(prefix, some)));
    }
    if (!refusals.isEmpty()) {
      throw new BadFile(this, prefix, "cannot be deleted: " + refusals.getFirst());
    }
  }

  /** Returns why the server will not delete some of them. */
  private List<String> delete(String prefix, List<ObjectIdentifier> versions) {
    List<S3Error> errors;
    try {
      errors =
          s3.deleteObjects(
                  it ->
                      it.bucket(address.bucket()).delete(all -> all.objects(versions).quiet(true)))
              .errors();
    } catch (S3Exception e) {
      if (isOutage(e)) {
        throw e;
      }
      return List.of(reasonOf(e));
    }
    for (S3Error error : errors) {
      if (PASSING_ERRORS.contains(String.valueOf(error.code()))) {
        throw new StorageFailure(
            "cannot delete %s: %s".formatted(describe(prefix), error.message()), true, null);
      }
    }
    return errors.stream().map(error -> error.key() + ": " + error.message()).toList();
  }

  private static ObjectIdentifier version(String key, String version) {
    return ObjectIdentifier.builder().key(key).versionId(version).build();
  }

  @Override
  public void dropFromCache(String name) {
    // Every reading comes from the server.
  }

  @Override
  public boolean isRemote() {
    return true;
  }

  @Override
  public String describe(String name) {
    return address + name;
  }

  @Override
  public String identity() {
    return endpoint.map(URI::getAuthority).orElse("") + address;
  }

  @Override
  public void requireTrusted() {
    // The bucket's policy decides who else can write.
  }

  @Override
  public Writer openForWriting() {
    return new ProbingWriter();
  }

  /**
   * A bucket has no locks, so all depends on a name that only one writer can take. A full bucket is
   * tested for that once the backup has made room.
   */
  private final class ProbingWriter implements Writer {
    private boolean isFull = !probeIfThereIsRoom();

    @Override
    public boolean isFull() {
      return isFull;
    }

    /** It keeps the name where a folder does, so the two still have the same files. */
    @Override
    public void reportAs(long name, LongConsumer withdraw) {
      if (isFull) {
        probe(createProbe());
        isFull = false;
      }
      OptionalLong former = formerName();
      if (!former.equals(OptionalLong.of(name))) {
        former.ifPresent(withdraw);
        call(
            "write",
            FolderStorage.LOCK,
            () -> {
              put(FolderStorage.LOCK, Longs.toByteArray(name), _ -> {});
              return true;
            });
      }
    }
  }

  private boolean probeIfThereIsRoom() {
    String probe;
    try {
      probe = createProbe();
    } catch (BadFile _) {
      return false;
    }
    probe(probe);
    return true;
  }

  private String createProbe() {
    String probe = PROBE + UUID.randomUUID();
    create(probe, new byte[] {1});
    return probe;
  }

  private void probe(String created) {
    boolean overwrites = create(created, new byte[] {2});
    deleteFile(created);
    if (overwrites) {
      throw new StorageFailure(
          "the server of %s ignores If-None-Match, so two writers could spoil a backup there"
              .formatted(address));
    }
  }

  private OptionalLong formerName() {
    try {
      byte[] noted = read(FolderStorage.LOCK);
      return noted.length == Long.BYTES
          ? OptionalLong.of(Longs.fromByteArray(noted))
          : OptionalLong.empty();
    } catch (BadFile _) {
      return OptionalLong.empty();
    }
  }

  private String key(String name) {
    return address.prefix() + name;
  }

  private <T> T call(String verb, String name, Supplier<T> request) {
    return patience.with(() -> callOnce(verb, name, request));
  }

  private <T> T callOnce(String verb, String name, Supplier<T> request) {
    try {
      return request.get();
    } catch (SdkException | UncheckedIOException e) {
      throw new StorageFailure(
          "cannot %s %s: %s".formatted(verb, describe(name), reasonOf(e)), isOutage(e), e);
    }
  }

  private static String reasonOf(RuntimeException failure) {
    return failure instanceof S3Exception refusal
            && refusal.awsErrorDetails().errorMessage() != null
        ? refusal.awsErrorDetails().errorMessage()
        : String.valueOf(failure.getMessage());
  }

  private static String codeOf(S3Exception refusal) {
    return String.valueOf(refusal.awsErrorDetails().errorCode());
  }

  private static boolean isOutage(RuntimeException failure) {
    if (failure instanceof S3Exception answer) {
      return (answer.statusCode() >= 500 && answer.statusCode() != NOT_IMPLEMENTED)
          || answer.statusCode() == CONFLICT
          || answer.isThrottlingException()
          || PASSING_ERRORS.contains(codeOf(answer));
    }
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            it ->
                it instanceof IOException
                    || it instanceof RetryableException
                    || it instanceof ApiCallAttemptTimeoutException);
  }

  private static boolean hasStatus(Throwable failure, int status) {
    return failure instanceof S3Exception answer && answer.statusCode() == status;
  }
}
