package winnow.testkit.chaos.load;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.testkit.chaos.record.Entry;
import winnow.testkit.chaos.record.Recorder;
import winnow.v1.AbortReply;
import winnow.v1.AbortRequest;
import winnow.v1.CommitReply;
import winnow.v1.CommitRequest;
import winnow.v1.FetchRequest;
import winnow.v1.FinishRequest;
import winnow.v1.IdsReply;
import winnow.v1.IdsRequest;
import winnow.v1.PrepareRequest;
import winnow.v1.ReadRequest;
import winnow.v1.StageRequest;

/** The Java client. It hides its attempts, so each call is recorded as one. */
record JavaClient(WinnowClient client, Recorder recorder) implements Caller {
  @Override
  public <Q extends Message> Message call(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    long sent = recorder.now();
    Message reply = answer(request);
    recorder.call(Entry.Call.JAVA_CLIENT, sent, request, reply);
    return reply;
  }

  private Message answer(Message request) {
    try {
      return switch (request) {
        case CommitRequest commit -> CommitReply.newBuilder().setTid(client.commit(commit)).build();
        case StageRequest part -> client.stage(part);
        case PrepareRequest prepare -> client.prepare(prepare);
        case FinishRequest finish ->
            CommitReply.newBuilder().setTid(client.finish(finish.getRequestId())).build();
        case AbortRequest abort ->
            AbortReply.newBuilder().setTid(client.abort(abort.getRequestId()).orElse(0)).build();
        case ReadRequest read -> client.read(read);
        case FetchRequest fetch -> client.fetch(fetch);
        case IdsRequest ids ->
            IdsReply.newBuilder()
                .setFirst(client.allocate(ids.getCount()))
                .setCount(ids.getCount())
                .build();
        default -> throw new IllegalArgumentException("no clerk sends " + request);
      };
    } catch (WinnowException e) {
      return e.failure();
    }
  }
}
