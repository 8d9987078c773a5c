package winnow.testkit.chaos.check;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import winnow.testkit.chaos.record.Entry;
import winnow.v1.Check;
import winnow.v1.PrepareRequest;
import winnow.v1.StageReply;
import winnow.v1.StageRequest;
import winnow.v1.Write;

/** A record in which each request to prepare also holds the writes and checks of its parts. */
record JoinedParts(Checker.Source record) implements Checker.Source {
  private record Name(String requestId, long part) {}

  @Override
  public void replay(Consumer<Entry> each) {
    Map<Name, StageRequest> parts = new HashMap<>();
    record.replay(
        entry -> each.accept(entry instanceof Entry.Call call ? join(call, parts) : entry));
  }

  private static Entry.Call join(Entry.Call call, Map<Name, StageRequest> parts) {
    if (call.request() instanceof StageRequest part && call.reply() instanceof StageReply staged) {
      parts.put(new Name(part.getRequestId(), staged.getPart()), part);
    }
    if (!(call.request() instanceof PrepareRequest prepare) || prepare.getPartsCount() == 0) {
      return call;
    }
    StageRequest.Builder all = StageRequest.newBuilder();
    for (long part : prepare.getPartsList()) {
      all.mergeFrom(Objects.requireNonNull(parts.get(new Name(prepare.getRequestId(), part))));
    }
    all.addAllWrites(prepare.getWritesList()).addAllChecks(prepare.getChecksList());
    PrepareRequest whole =
        prepare.toBuilder()
            .clearParts()
            .clearWrites()
            .addAllWrites(lastForEachId(all.getWritesList(), Write::getId))
            .clearChecks()
            .addAllChecks(lastForEachId(all.getChecksList(), Check::getId))
            .build();
    return new Entry.Call(call.gateway(), call.sent(), call.received(), whole, call.reply());
  }

  private static <T> Collection<T> lastForEachId(List<T> items, Function<T, Long> id) {
    Map<Long, T> last = new LinkedHashMap<>();
    items.forEach(item -> last.put(id.apply(item), item));
    return last.values();
  }
}
