package winnow.server.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the calls that are refused for their token: one a second, with a count of those between. */
final class RefusalLog {
  private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
  private static final long SPACING_NANOS = Duration.ofSeconds(1).toNanos();

  private final LongSupplier nanos;
  private long dueNanos;
  private long unlogged;

  RefusalLog(LongSupplier nanos) {
    this.nanos = nanos;
    dueNanos = nanos.getAsLong();
  }

  synchronized void note(ServiceRequestContext context, String reason) {
    long now = nanos.getAsLong();
    if (now - dueNanos < 0) {
      unlogged++;
      return;
    }
    LOG.info(
        "Refused {} from {}: {}{}",
        ActionLog.oneLine(Rejection.quote(context.path())),
        context.remoteAddress().getAddress().getHostAddress(),
        reason,
        unlogged == 0 ? "" : " (and " + unlogged + " more calls since the last such line)");
    dueNanos = now + SPACING_NANOS;
    unlogged = 0;
  }
}
