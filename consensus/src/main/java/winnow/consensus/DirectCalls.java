package winnow.consensus;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import winnow.model.codec.Since;
import winnow.model.message.Cost;
import winnow.model.message.Request;
import winnow.model.message.RequestId;
import winnow.runtime.Host;
import winnow.runtime.Loop;
import winnow.runtime.Network;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * Ratis's appends as calls between nodes. They have a loop of their own, which may wait for Ratis's
 * locks, and which no long task of the ledger holds up.
 */
record DirectCalls(Loop loop, Network network, LongAdder sent) {
  /** A follower that takes longer is sent the same entries on its stream. */
  private static final long TIMEOUT_MS = 1_000;

  /** An {@link AppendEntriesRequestProto}. With no bytes, it only tries the way. */
  @Since(6)
  @RequestId(value = 0x7be41c09d2a3586fL, cost = Cost.PROMPT)
  record Append(byte[] proto) implements Request<Appended> {}

  /** An {@link AppendEntriesReplyProto}. */
  @Since(6)
  record Appended(byte[] proto) {
    AppendEntriesReplyProto parse() {
      try {
        return AppendEntriesReplyProto.parseFrom(proto);
      } catch (InvalidProtocolBufferException e) {
        throw new Unavailable("a follower's reply cannot be read: " + e.getMessage());
      }
    }
  }

  static DirectCalls start(Host host) {
    Loop loop = host.newCallingLoop("raft");
    return new DirectCalls(loop, host.network(loop), host.counters().get("raft_direct_appends"));
  }

  void serve(Supplier<Intake> intake) {
    loop.execute(() -> network.serve(Append.class, append -> answer(append, intake.get())));
  }

  /** On the loop. */
  Promise<Appended> probe(String address) {
    return network.call(address, new Append(new byte[0]), TIMEOUT_MS);
  }

  /** On the loop. */
  Promise<Appended> send(String address, AppendEntriesRequestProto request) {
    sent.increment();
    return network.call(address, new Append(request.toByteArray()), TIMEOUT_MS);
  }

  private Appended answer(Append append, Intake intake) {
    if (append.proto().length == 0) {
      return new Appended(append.proto());
    }

    CompletableFuture<AppendEntriesReplyProto> saved;
    try {
      saved = intake.appendOrRefuse(AppendEntriesRequestProto.parseFrom(append.proto()));
    } catch (IOException | RuntimeException e) {
      // Ratis throws unchecked exceptions too, as while it closes. The stream treats them alike.
      throw new Unavailable("the entries were not appended: " + e);
    }

    Promise<Appended> reply = new Promise<>();
    var _ =
        saved.whenCompleteAsync(
            (proto, failure) -> {
              if (failure == null) {
                reply.complete(new Appended(proto.toByteArray()));
              } else {
                reply.fail(new Unavailable("the entries were not saved: " + failure));
              }
            },
            loop);
    return reply.await();
  }
}
