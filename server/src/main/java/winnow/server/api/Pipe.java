package winnow.server.api;

import com.google.common.primitives.Bytes;
import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.HttpRequest;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServiceRequestContext;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import winnow.platform.Handoffs;
import winnow.server.api.clients.ClientConnection;
import winnow.server.api.clients.ReplyStream;
import winnow.server.api.encoding.Encoding;
import winnow.server.api.encoding.GrpcEncoding;
import winnow.v1.PipedCall;

/**
 * One stream of piped calls. All of its state belongs to its connection's event loop.
 *
 * <p>A call is open until its reply has been written, and nothing more is read while many are. So a
 * client that does not take its replies holds a bounded share, until it is cut off.
 */
final class Pipe implements Subscriber<HttpObject> {
  private static final int MAX_OPEN_CALLS = 1_024;
  private static final Encoding GRPC = new GrpcEncoding();

  private final ReplyStream replies;
  private final ServiceRequestContext context;
  private final Caller caller;
  private final Executor eventLoop;
  private final ClientConnection connection;
  private final Budget.Share share;
  private final Pipes calls;
  private List<Pipes.Answer> unsent = new ArrayList<>();
  private byte[] unread = {};
  private @Nullable Subscription input;
  private boolean awaitsInput;
  private boolean writing;
  private int open;

  /** The trailers to end with, once no more calls are taken. */
  private @Nullable HttpHeaders ending;

  private Pipe(ServiceRequestContext context, Caller caller, Budget.Share share, Pipes calls) {
    this.caller = caller;
    this.context = context;
    this.eventLoop = context.eventLoop().withoutContext();
    this.connection = ClientConnection.of(context);
    replies = new ReplyStream(context, GrpcEncoding.HEADERS);
    this.share = share;
    this.calls = calls;
  }

  /** {@code share} is charged for what has arrived and is not yet a call. */
  @SuppressWarnings("FutureReturnValueIgnored") // Ending a transfer or a share cannot fail.
  static HttpResponse open(
      ServiceRequestContext context,
      Caller caller,
      HttpRequest request,
      Budget.Share share,
      Pipes calls) {
    var eventLoop = context.eventLoop().withoutContext();
    Pipe pipe = new Pipe(context, caller, share, calls);

    request.subscribe(pipe, eventLoop);
    // The server's timeout would reset the stream, which gRPC reports as INTERNAL.
    context.clearRequestTimeout();
    var timer =
        eventLoop.schedule(
            pipe::expire, calls.budget().pipeLife().toMillis(), TimeUnit.MILLISECONDS);
    var ended = ClientConnection.whenOver(context).thenRun(share::close);
    ended.thenRun(() -> timer.cancel(false));
    // The pipe counts until the client has ended its side too.
    pipe.replies.whenEnded().thenRun(() -> ended.thenRun(pipe.connection.beginTransfer()::end));
    return pipe.replies.response();
  }

  @Override
  public void onSubscribe(Subscription subscription) {
    input = subscription;
    proceed();
  }

  @Override
  public void onNext(HttpObject object) {
    awaitsInput = false;
    if (ending == null && object instanceof HttpData part) {
      try {
        take(unread.length == 0 ? part.array() : Bytes.concat(unread, part.array()));
      } catch (Rejection rejection) {
        end(GrpcEncoding.trailers(rejection));
      }
      if (calls.budget().connectionDrain().sendsAway(context)) {
        end(GrpcEncoding.trailers(Rejection.unavailable("the gateway is stopping; use another")));
      }
    }
    proceed();
  }

  @Override
  public void onError(Throwable cause) {
    end(GrpcEncoding.trailers(Rejection.unavailable("the pipe broke")));
  }

  @Override
  public void onComplete() {
    end(
        unread.length == 0
            ? GrpcEncoding.SUCCESS
            : GrpcEncoding.trailers(Rejection.invalid("the pipe ends inside a message")));
  }

  private void expire() {
    end(GrpcEncoding.trailers(Rejection.unavailable("the pipe's time is up; open another")));
  }

  private void take(byte[] bytes) {
    int from = 0;
    while (bytes.length - from >= GrpcEncoding.PREFIX) {
      int length = ByteBuffer.wrap(bytes).getInt(from + 1);
      if (length < 0 || length > Budget.BULKY_BYTES) {
        throw Rejection.tooLarge(
            "a piped call may have %d KiB; send a longer one alone"
                .formatted(Budget.BULKY_BYTES >> 10));
      }
      int to = from + GrpcEncoding.PREFIX + length;
      if (to > bytes.length) {
        break;
      }
      var call =
          (PipedCall)
              GRPC.decode(Arrays.copyOfRange(bytes, from, to), PipedCall.getDefaultInstance());
      open++;
      calls.start(
          context,
          caller,
          call,
          length,
          answer -> Handoffs.soon(() -> eventLoop.execute(() -> send(answer))));
      from = to;
    }
    unread = Arrays.copyOfRange(bytes, from, bytes.length);
    // While nothing is read, the server still takes a window's worth from the client.
    share.holdInstead(unread.length + (open < MAX_OPEN_CALLS ? 0 : ApiServer.HTTP2_WINDOW_BYTES));
  }

  /** Replies that come while one write is under way leave together in the next. */
  private void send(Pipes.Answer answer) {
    unsent.add(answer);
    if (!writing) {
      writing = true;
      eventLoop.execute(this::write);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The step that follows cannot fail.
  private void write() {
    List<Pipes.Answer> leaving = unsent;
    unsent = new ArrayList<>(2);
    byte[][] frames = new byte[leaving.size()][];
    Arrays.setAll(frames, i -> leaving.get(i).frame());
    replies.send(Bytes.concat(frames)).thenRunAsync(() -> written(leaving), eventLoop);
  }

  private void written(List<Pipes.Answer> answers) {
    answers.forEach(answer -> answer.sent().run());
    open -= answers.size();
    writing = !unsent.isEmpty();
    if (writing) {
      eventLoop.execute(this::write);
    }
    proceed();
  }

  private void end(HttpHeaders trailers) {
    if (ending == null) {
      ending = trailers;
      unread = new byte[0];
      share.giveBack();
      proceed();
    }
  }

  private void proceed() {
    if (ending != null && open == 0) {
      replies.end(ending);
    }
    if (!awaitsInput && (open < MAX_OPEN_CALLS || ending != null)) {
      awaitsInput = true;
      Objects.requireNonNull(input).request(1);
    }
  }
}
