package winnow.server.api;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import winnow.model.Access;
import winnow.model.Token;
import winnow.model.message.TokenCalls;
import winnow.replica.Cluster;
import winnow.v1.Failure;

/**
 * Checks bearer tokens: those in the cluster's secret, and the named ones. It compares digests, so
 * its timing says nothing about any token.
 */
final class Tokens {
  private static final String SCHEME = "Bearer ";
  private static final CompletableFuture<Boolean> HOLDS = CompletableFuture.completedFuture(true);

  /** As long as any other call waits for a leader, so an election fails no more calls for it. */
  private static final long PATIENCE_MS = Cluster.DEFAULT_TIMEOUT_MS;

  private final Map<HashCode, Caller> shared = new HashMap<>();
  private final NamedTokens named;
  private final RefusalLog refusals = new RefusalLog(System::nanoTime);

  Tokens(Map<String, Access> tokens, NamedTokens named) {
    if (tokens.keySet().stream().anyMatch(String::isBlank)) {
      throw new IllegalArgumentException("a gateway's tokens must not be empty");
    }
    this.named = named;
    tokens.forEach((token, access) -> shared.put(digest(token), new Shared(access.word(), access)));
  }

  /**
   * Refuses a request whose token is not known to have held. It never waits, so a stranger can make
   * the gateway hold nothing.
   */
  Caller authenticate(ServiceRequestContext context) {
    String header = context.request().headers().get(HttpHeaderNames.AUTHORIZATION, "");
    if (!header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw refuse(context, "no token; send the header 'Authorization: Bearer TOKEN'");
    }
    String text = header.substring(SCHEME.length()).strip();
    HashCode digest = digest(text);
    Caller caller = shared.get(digest);
    if (caller != null) {
      return caller;
    }
    boolean isCurrent = named.isCurrent();
    if (!isCurrent && named.find(digest) == null && text.startsWith(Token.PREFIX)) {
      throw outOfTouch();
    }
    return new Named(context, digest, requireValid(context, digest));
  }

  void authorize(ServiceRequestContext context, String call, Access needed, Caller caller) {
    if (caller.access().compareTo(needed) < 0) {
      String reason =
          "%s needs %s token, not %s".formatted(call, whose(needed), whose(caller.access()));
      refusals.note(context, reason + ", and has '" + caller.name() + "'");
      throw new Rejection(Failure.Error.FORBIDDEN, reason);
    }
  }

  private Token requireValid(ServiceRequestContext context, HashCode digest) {
    TokenCalls.Entry entry = named.find(digest);
    if (entry == null) {
      throw refuse(context, "the token is not one of this cluster's");
    }
    if (named.hasExpired(entry)) {
      throw refuse(context, "the token '" + entry.token().name() + "' has expired");
    }
    if (entry.isRevoked()) {
      throw refuse(context, "the token '" + entry.token().name() + "' has been revoked");
    }
    if (named.isSuspended(entry)) {
      throw refuse(
          context,
          "the token '%s' is suspended, because the ledger may have lost its revocation; an operator must run 'winnow token reinstate'"
              .formatted(entry.token().name()));
    }
    return entry.token();
  }

  private Rejection refuse(ServiceRequestContext context, String reason) {
    refusals.note(context, reason);
    return new Rejection(Failure.Error.UNAUTHENTICATED, reason);
  }

  private static Rejection outOfTouch() {
    return Rejection.unavailable("this gateway cannot ask the ledger whether the token holds");
  }

  private record Shared(String name, Access access) implements Caller {
    @Override
    public CompletableFuture<Boolean> confirm() {
      return HOLDS;
    }
  }

  private final class Named implements Caller {
    private final ServiceRequestContext context;
    private final HashCode digest;
    private final Token token;

    Named(ServiceRequestContext context, HashCode digest, Token token) {
      this.context = context;
      this.digest = digest;
      this.token = token;
    }

    @Override
    public String name() {
      return token.name();
    }

    @Override
    public Access access() {
      return token.access();
    }

    @Override
    public CompletableFuture<Boolean> confirm() {
      if (named.isCurrentFor(token)) {
        return verdict();
      }
      CompletableFuture<Boolean> current = new CompletableFuture<>();
      awaitLease(current);
      return current
          .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
          .thenComposeAsync(
              isCurrent -> isCurrent ? verdict() : CompletableFuture.failedFuture(outOfTouch()),
              context.eventLoop().withoutContext());
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A round never fails.
    private void awaitLease(CompletableFuture<Boolean> current) {
      CompletableFuture<Boolean> round = named.nextRound();
      if (named.isCurrentFor(token)) {
        current.complete(true);
      } else if (!current.isDone()) {
        round.thenRun(() -> awaitLease(current));
      }
    }

    private CompletableFuture<Boolean> verdict() {
      try {
        if (!requireValid(context, digest).equals(token)) {
          throw refuse(context, "the token '" + token.name() + "' has been replaced");
        }
        return HOLDS;
      } catch (Rejection rejection) {
        return CompletableFuture.failedFuture(rejection);
      }
    }
  }

  private static String whose(Access access) {
    return switch (access) {
      case MONITORING -> "a monitor's";
      case READER -> "a reader's";
      case APPLICATION -> "an application's";
      case OPERATOR -> "the operator's";
    };
  }

  private static HashCode digest(String token) {
    return Hashing.sha256().hashString(token, StandardCharsets.UTF_8);
  }
}
