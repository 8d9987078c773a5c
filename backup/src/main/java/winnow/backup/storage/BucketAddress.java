package winnow.backup.storage;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A place in a bucket, as in {@code s3://BUCKET/PREFIX}.
 *
 * @param prefix is empty, or ends with a slash
 */
public record BucketAddress(String bucket, String prefix) {
  public static final String SCHEME = "s3://";

  private static final Pattern URL =
      Pattern.compile(SCHEME + "([A-Za-z0-9][\\w.-]{1,253}[A-Za-z0-9])(?:/(\\P{Cntrl}*?))?/*");

  /** Its errors do not quote the text, which may hold a password. */
  public static BucketAddress parse(String text) {
    Matcher url = URL.matcher(text);
    if (!url.matches()) {
      throw new IllegalArgumentException(
          "write s3://BUCKET/PREFIX. A server's address goes in --endpoint, and keys in the environment");
    }
    String path = url.group(2);
    if (path == null || path.isEmpty()) {
      return new BucketAddress(url.group(1), "");
    }
    if (Stream.of(path.split("/", -1)).anyMatch(part -> part.matches("\\.{0,2}"))) {
      throw new IllegalArgumentException("no part of the prefix may be empty, . or ..");
    }
    return new BucketAddress(url.group(1), path + "/");
  }

  @Override
  public String toString() {
    return SCHEME + bucket + "/" + prefix;
  }
}
