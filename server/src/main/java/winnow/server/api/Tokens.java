package winnow.server.api;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import java.nio.charset.StandardCharsets;
import winnow.v1.Failure;

/** Checks bearer tokens. Comparing digests takes the same time whatever was guessed. */
final class Tokens {
  private static final String SCHEME = "Bearer ";

  private final HashCode operator;
  private final HashCode application;

  Tokens(String operatorToken, String applicationToken) {
    if (operatorToken.isBlank() || applicationToken.isBlank()) {
      throw new IllegalArgumentException("a gateway's tokens must not be empty");
    }
    this.operator = digest(operatorToken);
    this.application = digest(applicationToken);
  }

  /** Refuses a request that has neither token, and says whether it has the operator's. */
  boolean authenticate(RequestHeaders headers) {
    String header = headers.get(HttpHeaderNames.AUTHORIZATION, "");
    if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw new Rejection(
          Failure.Error.UNAUTHENTICATED, "no token; send the header 'Authorization: Bearer TOKEN'");
    }
    HashCode given = digest(header.substring(SCHEME.length()).strip());
    if (given.equals(operator)) {
      return true;
    }
    if (given.equals(application)) {
      return false;
    }
    throw new Rejection(Failure.Error.UNAUTHENTICATED, "the token is not one of this cluster's");
  }

  private static HashCode digest(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8);
  }
}
