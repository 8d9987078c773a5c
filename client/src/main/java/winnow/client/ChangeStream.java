package winnow.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import winnow.v1.ChangesReply;
import winnow.v1.ChangesRequest;
import winnow.v1.WinnowGrpc;

/**
 * One call that follows the feed, a page ahead of its reader. Each page is parsed as it arrives.
 * gRPC's own blocking call leaves that to the reader, and never frees a page that is not read.
 */
final class ChangeStream extends ClientCall.Listener<ChangesReply> {
  private final ClientCall<ChangesRequest, ChangesReply> call;

  private interface Arrival {
    ChangesReply page() throws StatusException;
  }

  /** At most one page, and the end. */
  private final BlockingQueue<Arrival> arrived = new LinkedBlockingQueue<>();

  ChangeStream(Channel channel) {
    call = channel.newCall(WinnowGrpc.getFollowChangesMethod(), CallOptions.DEFAULT);
  }

  void start(ChangesRequest request, Metadata headers) {
    call.start(this, headers);
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
  }

  /** After a failure, only {@link #cancel} may be called. Even a plain end is a failure. */
  ChangesReply read(long patienceMs)
      throws StatusException, TimeoutException, InterruptedException {
    Arrival next = arrived.poll(patienceMs, TimeUnit.MILLISECONDS);
    if (next == null) {
      throw new TimeoutException();
    }
    ChangesReply page = next.page();
    call.request(1);
    return page;
  }

  void cancel(String reason) {
    call.cancel(reason, null);
  }

  @Override
  public void onMessage(ChangesReply page) {
    arrived.add(() -> page);
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    arrived.add(
        () -> {
          throw (status.isOk() ? Status.UNAVAILABLE : status).asException(trailers);
        });
  }
}
