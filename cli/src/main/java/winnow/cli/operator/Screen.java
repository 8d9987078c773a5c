package winnow.cli.operator;

import com.google.protobuf.Message;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import winnow.server.api.encoding.JsonWriter;
import winnow.v1.Done;
import winnow.v1.Failure;

/**
 * All that a command prints: text for people, or one line of JSON. Names and reasons come from
 * users, so nothing reaches the terminal that could move its cursor or reorder a line.
 */
final class Screen {
  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");
  private static final Pattern NOT_ASCII = Pattern.compile("[^ -~]");
  private static final long PROGRESS_SECONDS = 5;

  private final PrintWriter out;
  private final PrintWriter err;
  private final boolean json;

  Screen(PrintWriter out, PrintWriter err, boolean json) {
    this.out = out;
    this.err = err;
    this.json = json;
  }

  static String harmless(String text) {
    return escape(CONTROL, text);
  }

  /** Prints the reply as JSON, or else lets {@code forPeople} print it. */
  void result(Message reply, Runnable forPeople) {
    if (json) {
      out.println(escape(NOT_ASCII, new String(JsonWriter.write(reply), StandardCharsets.UTF_8)));
    } else {
      forPeople.run();
    }
    out.flush();
  }

  /** The result of an order that took effect at this TID. Returns the exit code. */
  int done(long tid, String sentence) {
    result(Done.newBuilder().setTid(tid).build(), () -> line(sentence));
    return 0;
  }

  /** A command that is not carried out as it was typed. Returns the exit code. */
  int refuse(String reason) {
    failure(Failure.newBuilder().setError(Failure.Error.INVALID).setMessage(reason).build());
    return 1;
  }

  /** The cluster is not in the state that was asked about. Returns the exit code. */
  int notNow(String reason) {
    failure(Failure.newBuilder().setError(Failure.Error.CONFLICT).setMessage(reason).build());
    return 1;
  }

  void failure(Failure failure) {
    note("winnow: " + failure.getMessage() + " (" + failure.getError() + ")");
    result(failure, () -> {});
  }

  void line(String text) {
    out.println(harmless(text));
  }

  /** Prints the rows in aligned columns, after an empty line. */
  void table(List<List<String>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<String> row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], harmless(row.get(column)).length()));
    }
    out.println();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = harmless(row.get(column));
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      out.println(line.toString().stripTrailing());
    }
  }

  /** Progress goes to standard error, to leave the result alone on standard output. */
  void note(String text) {
    err.println(harmless(text));
    err.flush();
  }

  /** Does slow work, and says every few seconds that it goes on. */
  <T> T whileWaiting(String activity, Supplier<T> work) {
    Thread ticker = Thread.startVirtualThread(() -> tick(activity));
    try {
      return work.get();
    } finally {
      ticker.interrupt();
    }
  }

  private void tick(String activity) {
    try {
      for (long seconds = PROGRESS_SECONDS; ; seconds += PROGRESS_SECONDS) {
        Thread.sleep(Duration.ofSeconds(PROGRESS_SECONDS));
        note(activity + ", " + Figures.time(seconds * 1000) + " so far");
      }
    } catch (InterruptedException e) {
      // The work is over.
    }
  }

  private static String escape(Pattern unsafe, String text) {
    return unsafe
        .matcher(text)
        .replaceAll(
            match ->
                match
                    .group()
                    .chars()
                    .mapToObj("\\\\u%04x"::formatted)
                    .collect(Collectors.joining()));
  }
}
