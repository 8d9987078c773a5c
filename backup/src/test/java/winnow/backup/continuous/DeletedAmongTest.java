package winnow.backup.continuous;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.model.IdSet;
import winnow.transfer.TransferFailure;
import winnow.v1.ExplainReply;
import winnow.v1.ExplainReply.Fate;
import winnow.v1.StoredObject;

/** The live objects are a full tree, numbered level by level. All higher ids are deleted. */
class DeletedAmongTest {
  private static final long LIVE = 200_000;

  private final AtomicInteger calls = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(ints = {3, 30, 1_000, 1_000_000})
  void mostLiveObjectsCostNoCall(int width) {
    IdSet shared = IdSet.of(LongStream.range(LIVE / 2, LIVE + 3).toArray());

    IdSet deleted =
        new DeletedAmong(shared, id -> explain(id, width), ids -> read(ids, width)).find();

    assertThat(deleted).isEqualTo(IdSet.of(LIVE, LIVE + 1, LIVE + 2));
    assertThat(calls.get()).isLessThan((int) shared.size() / 100);
  }

  @Test
  void anObjectIsCalledDeletedOnlyIfThatIsKnown() {
    var undecided = ExplainReply.newBuilder().setFate(Fate.UNDECIDED).build();

    assertThatThrownBy(new DeletedAmong(IdSet.of(7), _ -> undecided, _ -> List.of())::find)
        .isInstanceOf(TransferFailure.class)
        .hasMessageContaining("not known");
  }

  private ExplainReply explain(long id, int width) {
    calls.incrementAndGet();
    List<Long> path = new ArrayList<>(List.of(id));
    while (id < LIVE && path.getFirst() > 0) {
      path.addFirst((path.getFirst() - 1) / width);
    }
    Fate fate = id < LIVE ? Fate.REACHABLE : Fate.DETACHED;
    return ExplainReply.newBuilder().setId(id).setFate(fate).addAllPath(path).build();
  }

  private List<StoredObject> read(List<Long> ids, int width) {
    calls.incrementAndGet();
    return ids.stream()
        .map(
            id -> {
              StoredObject.Builder object = StoredObject.newBuilder().setId(id);
              LongStream.range(id * width + 1, Math.min(LIVE, (id + 1) * width + 1))
                  .forEach(object::addRefs);
              return object.build();
            })
        .toList();
  }
}
