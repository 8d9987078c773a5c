package winnow.backup.storage;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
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
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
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
  private static final int DELETED_A_CALL = 1_000;
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** A socket has no timeout for writing. */
  private static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(5);

  private static final Set<String> PASSING_ERRORS =
      Set.of("InternalError", "RequestTimeout", "SlowDown");
  private static final int CONFLICT = 409;
  private static final int NAME_IS_TAKEN = 412;
  private static final int PAST_THE_END = 416;

  private final BucketAddress address;
  private final Optional<URI> endpoint;
  private final Patience patience;
  private final S3Client s3;

  /** Without an endpoint, the library's usual settings name the server and the region. */
  public BucketStorage(BucketAddress address, Optional<URI> endpoint, Patience patience) {
    this.patience = patience;
    this.address = address;
    this.endpoint = endpoint;
    S3ClientBuilder client =
        S3Client.builder()
            .httpClientBuilder(
                Apache5HttpClient.builder().maxConnections(CONNECTIONS).socketTimeout(SILENCE))
            .overrideConfiguration(calls -> calls.apiCallAttemptTimeout(LONGEST_ATTEMPT));
    endpoint.ifPresent(
        server -> client.endpointOverride(server).forcePathStyle(true).region(configuredRegion()));
    s3 = callOnce("reach", "", client::build);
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
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, "application/octet-stream");
    return call(
        "write",
        name,
        () -> {
          try {
            s3.putObject(it -> it.bucket(address.bucket()).key(key(name)).ifNoneMatch("*"), body);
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

  private byte[] get(String name, Consumer<GetObjectRequest.Builder> range) {
    return call(
        "read",
        name,
        () -> {
          try {
            return s3.getObjectAsBytes(
                    range.andThen(it -> it.bucket(address.bucket()).key(key(name))))
                .asByteArrayUnsafe();
          } catch (NoSuchKeyException _) {
            throw new BadFile(this, name, BadFile.MISSING);
          } catch (S3Exception e) {
            if (!hasStatus(e, PAST_THE_END)) {
              throw e;
            }
            return new byte[0];
          }
        });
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
    Lists.partition(versions, DELETED_A_CALL).forEach(some -> delete(prefix, some));
  }

  private void delete(String prefix, List<ObjectIdentifier> versions) {
    call(
        "delete",
        prefix,
        () -> {
          DeleteObjectsResponse answer =
              s3.deleteObjects(
                  it ->
                      it.bucket(address.bucket()).delete(all -> all.objects(versions).quiet(true)));
          // A call that succeeds may still have failed for some keys.
          if (!answer.errors().isEmpty()) {
            S3Error first = answer.errors().getFirst();
            throw new StorageFailure(
                "cannot delete %s: %s".formatted(describe(prefix), first.message()),
                PASSING_ERRORS.contains(String.valueOf(first.code())),
                null);
          }
          return answer;
        });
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

  /** A bucket has no locks, so all depends on a name that only one writer can take. */
  @Override
  public Writer openForWriting() {
    String probe = PROBE + UUID.randomUUID();
    create(probe, new byte[] {1});
    boolean overwrites = create(probe, new byte[] {2});
    deleteFile(probe);
    if (overwrites) {
      throw new StorageFailure(
          "the server of %s ignores If-None-Match, so two writers could spoil a backup there"
              .formatted(address));
    }
    return this::reportAs;
  }

  /** It keeps the name where a folder does, so the two still have the same files. */
  private void reportAs(long name, LongConsumer withdraw) {
    OptionalLong former = formerName();
    if (!former.equals(OptionalLong.of(name))) {
      former.ifPresent(withdraw);
      RequestBody body = RequestBody.fromBytes(Longs.toByteArray(name));
      call(
          "write",
          FolderStorage.LOCK,
          () -> s3.putObject(it -> it.bucket(address.bucket()).key(key(FolderStorage.LOCK)), body));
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
    } catch (SdkException e) {
      String reason =
          e instanceof S3Exception refusal && refusal.awsErrorDetails().errorMessage() != null
              ? refusal.awsErrorDetails().errorMessage()
              : e.getMessage();
      throw new StorageFailure(
          "cannot %s %s: %s".formatted(verb, describe(name), reason), isOutage(e), e);
    }
  }

  private static boolean isOutage(SdkException failure) {
    if (failure instanceof S3Exception answer) {
      return answer.statusCode() >= 500
          || answer.statusCode() == CONFLICT
          || answer.isThrottlingException()
          || PASSING_ERRORS.contains(String.valueOf(answer.awsErrorDetails().errorCode()));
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
