package winnow.server.api;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import winnow.platform.security.Access;
import winnow.v1.Failure;

/** Checks bearer tokens. It compares digests, so its timing says nothing about any token. */
final class Tokens {
  private static final String SCHEME = "Bearer ";

  private final Map<HashCode, Access> byDigest = new HashMap<>();

  Tokens(Map<String, Access> tokens) {
    if (tokens.keySet().stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("a gateway's tokens must not be empty");
    }
    tokens.forEach((token, access) -> byDigest.put(digest(token), access));
  }

  /** Refuses a request that has none of the tokens. */
  Access authenticate(RequestHeaders headers) {
    String header = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Rejection(
          Failure.Error.UNAUTHENTICATED, "no token; send the header 'Authorization: Bearer TOKEN'");
    }
    Access access = byDigest.get(digest(header.substring(SCHEME.length()).strip()));
    if (access == null) {
      throw new Rejection(Failure.Error.UNAUTHENTICATED, "the token is not one of this cluster's");
    }
    return access;
  }

  static void authorize(String call, Access needed, Access given) {
    if (given.compareTo(needed) < 0) {
      throw new Rejection(
          Failure.Error.FORBIDDEN,
          "%s needs %s token, not %s".formatted(call, whose(needed), whose(given)));
    }
  }

  private static String whose(Access access) {
    return switch (access) {
      case MONITORING -> "a monitor's";
      case APPLICATION -> "an application's";
      case OPERATOR -> "the operator's";
    };
  }

  private static HashCode digest(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8);
  }
}
