package winnow.server.api;

import com.google.common.base.Throwables;
import com.linecorp.armeria.common.SessionProtocol;
import com.linecorp.armeria.server.Server;
import com.linecorp.armeria.server.ServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import javax.net.ssl.KeyManagerFactory;
import org.jspecify.annotations.Nullable;
import winnow.gateway.Database;
import winnow.model.Access;
import winnow.server.api.calls.ApplicationCalls;
import winnow.server.api.calls.AuthorCalls;
import winnow.server.api.calls.ChangeCalls;
import winnow.server.api.calls.ListCalls;
import winnow.server.api.calls.OperatorCalls;
import winnow.server.api.calls.ReadingCalls;
import winnow.server.api.calls.TransactionCalls;
import winnow.server.api.clients.AcceptingThread;
import winnow.server.api.clients.OtherRequests;

/** A gateway's public port: gRPC, HTTP/JSON, monitoring and the web page. */
public final class ApiServer implements AutoCloseable {
  /** Port 0 picks a free one. */
  public record Settings(String host, int port, Map<String, Access> tokens, @Nullable Tls tls) {}

  /** The gateway's key and certificate. */
  public record Tls(KeyManagerFactory keys) {}

  static final int HTTP2_WINDOW_BYTES = 8 << 20;

  private static final int HTTP2_STREAMS = 1_024;

  /** A peer that stops within its TLS records holds about 45 KiB outside the heap. */
  private static final int CONNECTIONS_A_TLS_STRANGER = 4;

  private final Server server;
  private final Bulk bulk;
  private final Budget budget;
  private final NamedTokens named;

  private ApiServer(Server server, Bulk bulk, Budget budget, NamedTokens named) {
    this.named = named;
    this.server = server;
    this.bulk = bulk;
    this.budget = budget;
  }

  /** Returns once the port is open. A taken one is an {@link UncheckedIOException}. */
  public static ApiServer start(
      Settings settings, List<Database> databases, EventLoopGroup threads) {
    return start(settings, databases, threads, Budget.forThisHeap(), System::nanoTime);
  }

  static ApiServer start(
      Settings settings,
      List<Database> databases,
      EventLoopGroup threads,
      Budget budget,
      LongSupplier nanos) {
    Lanes lanes = new Lanes(databases);
    NamedTokens named = new NamedTokens(lanes, threads, nanos);
    Tokens tokens = new Tokens(settings.tokens(), named);
    Bulk bulk = new Bulk();
    Metrics metrics = new Metrics(budget);
    ApplicationCalls application = new ApplicationCalls(lanes, bulk);
    ReadingCalls reads = new ReadingCalls(lanes, bulk);
    TransactionCalls transactions = new TransactionCalls(lanes, reads);
    List<Call> calls = new ArrayList<>(application.calls());
    calls.addAll(reads.calls());
    calls.addAll(transactions.calls());
    calls.addAll(new ChangeCalls(lanes).calls());
    calls.addAll(new ListCalls(lanes).calls());
    calls.addAll(new OperatorCalls(lanes).calls());
    calls.addAll(new AuthorCalls(lanes).calls());

    OtherRequests others = new OtherRequests(Budget.maxOtherRequests());
    ServerBuilder builder =
        transport(settings, budget)
            .workerGroup(threads, false)
            .childChannelPipelineCustomizer(connection -> budget.watch(connection, others));
    new Monitoring(lanes, application::status, tokens, metrics).serveOn(builder, others);
    WebPage.serveOn(builder, others);
    builder.service(Pipes.PATH, new Pipes(reads, transactions, tokens, budget, others, metrics));
    builder.serviceUnder("/", new CallService(calls, tokens, budget, others, bulk, metrics));
    ApiServer api = new ApiServer(builder.build(), bulk, budget, named);
    try {
      api.server.start().join();
    } catch (CompletionException e) {
      api.close();
      String message =
          "cannot serve the API on %s:%d: %s"
              .formatted(settings.host(), settings.port(), Throwables.getRootCause(e).getMessage());
      throw new UncheckedIOException(message, new BindException(message));
    }
    return api;
  }

  public int port() {
    return server.activeLocalPort();
  }

  /** Closes the port, and answers the clients that are connected until they have gone elsewhere. */
  public void drain(Duration patience) {
    budget.connectionDrain().leave(budget::calls, patience);
    close();
  }

  /** Gives the calls that are under way a moment to finish. */
  @Override
  public void close() {
    server.close();
    bulk.close();
    named.close();
  }

  private static ServerBuilder transport(Settings settings, Budget budget) {
    Tls tls = settings.tls();
    int strangers = budget.maxConnections() / (tls == null ? 1 : CONNECTIONS_A_TLS_STRANGER);
    ServerBuilder server =
        Server.builder()
            .port(
                new InetSocketAddress(settings.host(), settings.port()),
                tls == null ? SessionProtocol.HTTP : SessionProtocol.HTTPS)
            .errorHandler(new ErrorPages())
            // ErrorPages logs what is unexpected. This report would add every cancelled call.
            .unloggedExceptionsReportInterval(Duration.ZERO)
            // Upload enforces the limit, and keeps reading so that the refusal gets through.
            .maxRequestLength(0)
            // The server's own timer for a request that outlasts its reply cannot be cancelled, and
            // would keep each one in memory. ClientConnection limits their time instead.
            .requestAutoAbortDelayMillis(-1)
            .requestTimeout(Duration.ofMinutes(2))
            .idleTimeout(Duration.ofHours(1))
            // A machine that has lost power gives up its connections after two minutes. HTTP/2's
            // pings would also cut off a client that is only frozen.
            .childChannelOption(ChannelOption.SO_KEEPALIVE, true)
            .childChannelOption(EpollChannelOption.TCP_KEEPIDLE, 60)
            .childChannelOption(EpollChannelOption.TCP_KEEPINTVL, 10)
            .childChannelOption(EpollChannelOption.TCP_USER_TIMEOUT, 120_000)
            .bossGroupFactory(
                name ->
                    new AcceptingThread(
                        name, budget.maxConnections(), strangers, budget.connectionDrain()))
            .http2MaxStreamsPerConnection(HTTP2_STREAMS)
            .http1MaxChunkSize(Budget.BULKY_BYTES)
            .http2InitialConnectionWindowSize(2 * HTTP2_WINDOW_BYTES)
            .http2InitialStreamWindowSize(HTTP2_WINDOW_BYTES)
            // Each call that times out is a reset. The default, 400 a minute, makes a stall close
            // the connection under all its other calls. The budget already bounds their work.
            .http2MaxResetFramesPerWindow(100_000, 10)
            .gracefulShutdownTimeout(Duration.ofMillis(50), Duration.ofSeconds(1))
            .connectionDrainDuration(Duration.ofMillis(100))
            .disableServerHeader();
    if (tls != null) {
      server.tls(tls.keys());
    }
    return server;
  }
}
