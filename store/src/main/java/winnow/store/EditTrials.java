package winnow.store;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import winnow.model.message.Api;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.Effect;
import winnow.model.message.StoreCalls.State;
import winnow.replica.MemoryUse;
import winnow.replica.Replica;
import winnow.store.Metering.Job;
import winnow.store.objects.Header;
import winnow.store.objects.ListEdits;
import winnow.store.repair.Bodies;

/** Tells a gateway what edits would do, so that it need not fetch the lists. */
record EditTrials(Replica replica, Contents contents, Bodies bodies) {
  StoreCalls.Tried answer(StoreCalls.TryEdits request) {
    List<Runnable> expectations =
        request.edits().stream()
            .filter(ListEdits::searches)
            .map(edit -> contents.edits().expect(edit.id(), ListEdits.searchedBy(edit)))
            .toList();
    try {
      return tryAll(request);
    } finally {
      expectations.forEach(Runnable::run);
    }
  }

  private StoreCalls.Tried tryAll(StoreCalls.TryEdits request) {
    replica.awaitPosition(request.need());
    LongSet searched =
        LongOpenHashSet.toSet(
            request.edits().stream().filter(ListEdits::searches).mapToLong(Api.Edit::id));
    new ObjectsAhead(replica, contents)
        .references(request.edits().stream().mapToLong(Api.Edit::id).toArray(), searched::contains);
    return contents.metering().run(MemoryUse.ANSWERS, () -> lookUp(request));
  }

  private Job<StoreCalls.Tried> lookUp(StoreCalls.TryEdits request) {
    long position = replica.position();
    List<Supplier<Effect>> trials = new ArrayList<>();
    List<Header> present = new ArrayList<>();
    long bytes = 0;
    long refs = 0;
    long widestLoaded = 0;
    for (Api.Edit edit : request.edits()) {
      boolean reclaimed = replica.reclaimed().contains(edit.id());
      Header header = reclaimed ? null : contents.headers().get(edit.id());
      if (header == null) {
        trials.add(() -> Effect.missing(reclaimed ? State.RECLAIMED : State.ABSENT));
        continue;
      }
      present.add(header);
      trials.add(() -> contents.edits().effectOf(edit, header));
      bytes += header.body().size();
      int width = contents.edits().widthOf(header);
      refs += width;
      if (contents.edits().readsListFor(edit, header)) {
        widestLoaded = Math.max(widestLoaded, width);
      }
      if (bytes > request.maxBytes() || refs > Api.MAX_REPLACED_REFS) {
        return Job.of(new StoreCalls.Tried(position, List.of()));
      }
    }
    return new Job<>(
        bytes + Long.BYTES * widestLoaded,
        () -> {
          List<Effect> effects = new ArrayList<>(trials.stream().map(Supplier::get).toList());
          Iterator<byte[]> read = Arrays.asList(bodies.read(present)).iterator();
          effects.replaceAll(it -> it.state() == State.PRESENT ? it.withBody(read.next()) : it);
          return new StoreCalls.Tried(position, effects);
        });
  }
}
