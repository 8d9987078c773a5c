package winnow.server.api.calls;

import java.util.function.IntToLongFunction;
import winnow.model.HistoryId;
import winnow.server.api.Rejection;

/** Reads the kinds of field that several calls share. */
final class RequestFields {
  private RequestFields() {}

  /** For an unsigned field that may be left out. */
  static long orDefault(int given, long otherwise) {
    return given == 0 ? otherwise : Integer.toUnsignedLong(given);
  }

  static HistoryId historyIn(String text) {
    return HistoryId.parse(text)
        .orElseThrow(() -> Rejection.invalid("history must be the text that came with the TID"));
  }

  static long[] array(int count, IntToLongFunction list) {
    long[] array = new long[count];
    for (int i = 0; i < count; i++) {
      array[i] = list.applyAsLong(i);
    }
    return array;
  }
}
