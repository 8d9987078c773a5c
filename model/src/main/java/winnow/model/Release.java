package winnow.model;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A release's name as a number, which fits among a heartbeat's counters: 1.2.3 is 1,002,003.
 *
 * @param number 0 for a program that was not packaged
 */
public record Release(long number) {
  private static final Pattern NAME = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})\\.(\\d{1,3})");

  /** The release of the jar that has this class. */
  public static Release of(Class<?> type) {
    Matcher name =
        NAME.matcher(Objects.requireNonNullElse(type.getPackage().getImplementationVersion(), ""));
    long number = 0;
    if (name.lookingAt()) {
      for (int part = 1; part <= name.groupCount(); part++) {
        number = 1_000 * number + Long.parseLong(name.group(part));
      }
    }
    return new Release(number);
  }

  /** Such as 0.3.0, or empty. */
  public String name() {
    return number == 0
        ? ""
        : number / 1_000_000 + "." + number / 1_000 % 1_000 + "." + number % 1_000;
  }
}
