package winnow.cli.operator;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import winnow.client.Operator;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.platform.TrustedPaths;
import winnow.server.api.Rejection;
import winnow.server.api.encoding.JsonReader;
import winnow.v1.Failure;
import winnow.v1.ListTokensReply;
import winnow.v1.MadeToken;
import winnow.v1.NamedToken;

@Command(
    name = "token",
    description = "Gives each client a token of its own, and takes it away.",
    subcommands = {
      TokenCommand.Add.class,
      TokenCommand.Listing.class,
      TokenCommand.Revoke.class,
      TokenCommand.Reinstate.class,
      TokenCommand.Import.class
    })
public final class TokenCommand {
  /** Gateways ask for changes twice a second. */
  private static final Duration SPREADING = Duration.ofSeconds(1);

  private TokenCommand() {}

  @Command(name = "add", description = "Prints a new token. The cluster keeps only its hash.")
  static final class Add extends ClusterCommand {
    @Parameters(
        paramLabel = "NAME",
        arity = "1..*",
        description = "Several give a line each: NAME TOKEN.")
    List<String> names = List.of();

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE",
        description = "monitoring, reader, application or operator.")
    String role = "";

    @Option(names = "--expires", paramLabel = "TIME", description = "How long it holds (for ever).")
    @Nullable Duration lifetime;

    @Override
    int run(WinnowClient client, Screen screen) {
      for (String name : names) {
        String text = Operator.newToken();
        client
            .operator()
            .addToken(
                NamedToken.newBuilder()
                    .setName(name)
                    .setRole(role)
                    .setSha256(Operator.sha256Of(text))
                    .setExpiresAtMs(
                        lifetime == null ? 0 : System.currentTimeMillis() + lifetime.toMillis())
                    .build());
        screen.result(
            MadeToken.newBuilder().setName(name).setToken(text).build(),
            () -> screen.line(names.size() == 1 ? text : name + " " + text));
      }
      Uninterruptibles.sleepUninterruptibly(SPREADING);
      screen.note("Keep what was printed: the cluster cannot show a token again.");
      return 0;
    }
  }

  @Command(name = "list", description = "Lists the named tokens.")
  static final class Listing extends ClusterCommand implements Reading {
    @Override
    int run(WinnowClient client, Screen screen) {
      ListTokensReply reply = client.operator().listTokens();
      screen.result(reply, () -> print(reply.getTokensList(), screen));
      return 0;
    }

    private static void print(List<NamedToken> tokens, Screen screen) {
      screen.line(
          "Named tokens: %s, of which %s are valid. The three in the cluster's secret are not listed."
              .formatted(
                  Figures.count(tokens.size()),
                  Figures.count(tokens.stream().filter(TokenCommand::isValid).count())));
      List<List<String>> rows = new ArrayList<>();
      rows.add(List.of("NAME", "ROLE", "ADDED", "STATE"));
      for (NamedToken token : tokens) {
        rows.add(
            List.of(
                token.getName(),
                token.getRole(),
                Figures.moment(token.getAddedAt()),
                state(token)));
      }
      if (!tokens.isEmpty()) {
        screen.table(rows);
      }
    }

    private static String state(NamedToken token) {
      if (token.getRevokedAt() != 0) {
        return "revoked " + Figures.moment(token.getRevokedAt());
      }
      if (awaitsReinstating(token)) {
        return "suspended";
      }
      if (token.getExpiresAtMs() == 0) {
        return "valid";
      }
      return (token.getExpired() ? "expired " : "valid until ")
          + Figures.moment(Instant.ofEpochMilli(token.getExpiresAtMs()));
    }
  }

  @Command(name = "revoke", description = "Has every gateway refuse a token, within 5 seconds.")
  static final class Revoke extends ClusterCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    int run(WinnowClient client, Screen screen) {
      long tid = client.operator().revokeToken(name);
      return screen.done(
          tid, "The token '" + name + "' is revoked. Within 5 s every gateway refuses it.");
    }
  }

  @Command(
      name = "reinstate",
      description =
          "Makes the tokens valid that were suspended when the ledger lost orders. First revoke"
              + " again those whose revocation it has lost.")
  static final class Reinstate extends ClusterCommand {
    @Override
    int run(WinnowClient client, Screen screen) {
      List<NamedToken> tokens = client.operator().listTokens().getTokensList();
      return addAll(
          client,
          screen,
          tokens.stream().filter(TokenCommand::awaitsReinstating).toList(),
          "Tokens that are valid again");
    }
  }

  @Command(
      name = "import",
      description =
          "Adds the valid tokens of another cluster's 'token list --json', and revokes those that have ended there.")
  static final class Import extends ClusterCommand {
    @Parameters(paramLabel = "FILE")
    Path file = Path.of("");

    @Override
    int run(WinnowClient client, Screen screen) {
      ListTokensReply list;
      try {
        byte[] text = Files.readAllBytes(TrustedPaths.require(file));
        list = (ListTokensReply) JsonReader.read(text, ListTokensReply.getDefaultInstance());
      } catch (NoSuchFileException _) {
        return screen.refuse("there is no file " + file);
      } catch (IOException | Rejection e) {
        return screen.refuse(file + " cannot be read as a 'token list --json': " + e.getMessage());
      }
      boolean settled = endDead(client, screen, list.getTokensList());
      int exit =
          addAll(
              client,
              screen,
              list.getTokensList().stream().filter(TokenCommand::isValid).toList(),
              "Tokens of that list that are now valid here");
      return settled ? exit : 1;
    }

    /** An earlier import may have added them. Returns false if one that is in doubt stays valid. */
    private static boolean endDead(WinnowClient client, Screen screen, List<NamedToken> listed) {
      Set<String> deadHashes = new HashSet<>();
      Set<String> namesNotValid = new HashSet<>();
      for (NamedToken token : listed) {
        if (isDead(token)) {
          deadHashes.add(token.getSha256());
        }
        if (!isValid(token)) {
          namesNotValid.add(token.getName());
        }
      }
      boolean settled = true;
      for (NamedToken own : client.operator().listTokens().getTokensList()) {
        if (!isDead(own) && deadHashes.contains(own.getSha256())) {
          client.operator().revokeToken(own.getName());
          screen.note("'" + own.getName() + "' has ended in that list, and is now revoked here.");
        } else if (isValid(own) && namesNotValid.contains(own.getName())) {
          screen.note(
              "'%s' is STILL VALID here, though that list has no valid token of its name. Revoke it, unless you have added it here on purpose."
                  .formatted(own.getName()));
          settled = false;
        }
      }
      return settled;
    }
  }

  private static int addAll(
      WinnowClient client, Screen screen, List<NamedToken> tokens, String caption) {
    long tid = 0;
    int added = 0;
    for (NamedToken token : tokens) {
      try {
        tid = client.operator().addToken(token);
        added++;
      } catch (WinnowException e) {
        if (e.error() != Failure.Error.INVALID) {
          throw e;
        }
        screen.note("'" + token.getName() + "' is left out: " + e.failure().getMessage());
      }
    }
    Uninterruptibles.sleepUninterruptibly(SPREADING);
    screen.done(tid, caption + ": " + Figures.count(added) + ".");
    return added == tokens.size() ? 0 : 1;
  }

  private static boolean awaitsReinstating(NamedToken token) {
    return token.getSuspended() && !token.getExpired();
  }

  private static boolean isValid(NamedToken token) {
    return !isDead(token) && !token.getSuspended();
  }

  private static boolean isDead(NamedToken token) {
    return token.getRevokedAt() != 0 || token.getExpired();
  }
}
