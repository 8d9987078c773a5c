package winnow.model.message;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A request id such as {@code after/1799448355675738/order-7} carries its request's date. */
public final class RequestIds {
  private static final Pattern DATED = Pattern.compile("after/(\\d{1,18})/");

  private RequestIds() {}

  /** The older of the dates that the transaction and its id give, or 0 if neither has one. */
  public static long dateOf(Api.Transaction transaction) {
    long inId = dateOf(transaction.requestId());
    long after = transaction.after();
    return inId == 0 || after == 0 ? inId + after : Math.min(inId, after);
  }

  /** The TID after which the request was first sent, or 0 if the id does not say. */
  public static long dateOf(String requestId) {
    Matcher dated = DATED.matcher(requestId);
    return dated.lookingAt() ? Long.parseLong(dated.group(1)) : 0;
  }
}
