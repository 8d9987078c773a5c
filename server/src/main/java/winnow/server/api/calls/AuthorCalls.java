package winnow.server.api.calls;

import static winnow.gateway.RequestChecks.inRange;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import winnow.gateway.Database;
import winnow.model.Access;
import winnow.model.Token;
import winnow.model.message.ActivityCalls;
import winnow.model.message.ActivityCalls.Kind;
import winnow.model.message.Api;
import winnow.model.message.TokenCalls;
import winnow.server.api.Call;
import winnow.server.api.Lanes;
import winnow.server.api.Rejection;
import winnow.v1.ListTokensReply;
import winnow.v1.LogReply;
import winnow.v1.LogRequest;
import winnow.v1.NamedToken;
import winnow.v1.OperatorGrpc;

/** Lists the named tokens, and what was done with each. */
public final class AuthorCalls {
  private static final int DEFAULT_LIMIT = 100;

  private final Lanes lanes;

  public AuthorCalls(Lanes lanes) {
    this.lanes = lanes;
  }

  public List<Call> calls() {
    return List.of(
        Call.of(OperatorGrpc.getListTokensMethod(), _ -> lanes.run(AuthorCalls::tokens)),
        Call.of(OperatorGrpc.getLogMethod(), this::log));
  }

  static Token tokenIn(NamedToken given) {
    Access access =
        Arrays.stream(Access.values())
            .filter(it -> it.word().equals(given.getRole()))
            .findAny()
            .orElseThrow(
                () -> Rejection.invalid("a role is monitoring, reader, application or operator"));
    long expiresAtMs = inRange(given.getExpiresAtMs(), "expiresAtMs");
    return new Token(given.getName(), given.getSha256(), access, expiresAtMs);
  }

  private static ListTokensReply tokens(Database database) {
    Map<String, TokenCalls.Entry> byName = new TreeMap<>();
    TokenCalls.Changes changes;
    long after = 0;
    do {
      changes = database.tokenChanges(after);
      for (TokenCalls.Entry entry : changes.entries()) {
        byName.put(entry.token().name(), entry);
        after = entry.changedAt();
      }
    } while (changes.more());
    ListTokensReply.Builder reply = ListTokensReply.newBuilder();
    for (TokenCalls.Entry entry : byName.values()) {
      Token token = entry.token();
      reply
          .addTokensBuilder()
          .setName(token.name())
          .setRole(token.access().word())
          .setSha256(token.sha256())
          .setExpiresAtMs(token.expiresAtMs())
          .setAddedAt(entry.addedAt())
          .setRevokedAt(entry.isRevokedAsExpired() ? 0 : entry.revokedAt())
          .setSuspended(entry.isSuspendedBy(changes.suspendedBelow()))
          .setExpired(entry.hasExpiredAt(changes.wallMs()));
    }
    return reply.build();
  }

  private CompletableFuture<LogReply> log(LogRequest request) {
    long limit = RequestFields.orDefault(request.getLimit(), DEFAULT_LIMIT);
    if (limit > Api.MAX_LISTED) {
      throw Rejection.tooLarge("a page has at most " + Api.MAX_LISTED + " entries");
    }
    long since = Math.min(inRange(request.getSince(), "since"), Long.MAX_VALUE - 1);
    long lastMs = inRange(request.getLastMs(), "lastMs");
    long given = inRange(request.getBefore(), "before");
    long before = given == 0 ? Long.MAX_VALUE : given;
    var filter =
        filterOf(
            request.getAuthor(),
            request.getDetaches() ? Kind.DETACH : Kind.ANY,
            request.hasParent(),
            request.getParent());
    return lanes.run(
        database -> {
          long after = lastMs == 0 ? since : Math.max(since, database.positionAgo(lastMs));
          var search = new ActivityCalls.Search(after, before, filter, (int) limit, true);
          return reply(database.activity(search), after);
        });
  }

  static ActivityCalls.Filter filterOf(String author, Kind kind, boolean hasParent, long parent) {
    if (author.length() > Token.MAX_NAME_CHARS) {
      throw Rejection.invalid("a token's name has at most " + Token.MAX_NAME_CHARS + " characters");
    }
    return new ActivityCalls.Filter(
        author, kind, hasParent ? new long[] {inRange(parent, "parent")} : new long[0]);
  }

  private static LogReply reply(ActivityCalls.Found found, long since) {
    LogReply.Builder reply =
        LogReply.newBuilder().setTid(found.position()).setSince(since).setNextBefore(found.next());
    for (ActivityCalls.Noted noted : found.entries()) {
      ActivityCalls.Activity entry = noted.activity();
      reply
          .addEntriesBuilder()
          .setTid(entry.tid())
          .setAuthor(entry.author())
          .setAction(entry.effect())
          .setNote(Notes.of(noted.metadata()))
          .setWrites(entry.writes())
          .setBytes(entry.bytes())
          .setDropped(entry.dropped())
          .addAllParents(Longs.asList(entry.parents()));
    }
    return reply.build();
  }
}
