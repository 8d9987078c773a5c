package winnow.gateway.rescue;

import java.util.List;
import java.util.stream.LongStream;
import winnow.model.ReferenceSet;
import winnow.model.message.Api;

/**
 * The commit of an undo or a relink, with all that it relies on.
 *
 * @param watched it is taken only if none of these has been dropped after the position {@code
 *     since}
 */
public record RescueCommit(
    List<Api.Put> puts,
    List<Api.Edit> edits,
    List<Api.Check> checks,
    ReferenceSet watched,
    long since) {
  public long[] written() {
    return LongStream.concat(
            puts.stream().mapToLong(Api.Put::id), edits.stream().mapToLong(Api.Edit::id))
        .toArray();
  }
}
