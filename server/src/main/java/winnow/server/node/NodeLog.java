package winnow.server.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.RollingPolicyBase;
import ch.qos.logback.core.rolling.RolloverFailure;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.Duration;
import ch.qos.logback.core.util.FileSize;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.model.message.Announce;
import winnow.platform.Folders;
import winnow.platform.SetupFailure;

/** Sends a node's log to a file, and keeps the one before it. Logging never waits for the disk. */
final class NodeLog {
  /** Control characters are replaced, so that a client's text cannot forge a line. */
  private static final String LINE =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\\p{Cntrl}','?'}%n";

  private static final String QUEUE = "queue";

  /** Its lines also go to a file of their own, where other lines cannot push them out. */
  private static final String ACTIONS = "winnow.server.api.ActionLog";

  private NodeLog() {}

  static void writeTo(Path file) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queueFor(file, context));
    // Nothing can be put beside a pipe, or beside /dev/stderr.
    if (Folders.isFile(file) && !file.startsWith("/dev") && !file.startsWith("/proc")) {
      QueuedAppender actions = queueFor(Path.of(file + ".actions"), context);
      context.getLogger(ACTIONS).addAppender(actions);
      context.getLogger(Announce.LOGGER).addAppender(actions);
    }
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    // gRPC uses the JDK's logging, which writes to standard error.
    java.util.logging.Logger.getLogger("").setLevel(java.util.logging.Level.SEVERE);
    // Ratis warns without end while a member is down.
    context.getLogger("org.apache.ratis").setLevel(Level.ERROR);
    context.getLogger("winnow").setLevel(Level.INFO);
  }

  private static QueuedAppender queueFor(Path file, LoggerContext context) {
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setContext(context);
    appender.setFile(file.toString());

    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(LINE);
    encoder.start();
    appender.setEncoder(encoder);

    appender.setRollingPolicy(new KeepOne(file));

    SizeBasedTriggeringPolicy<ILoggingEvent> limit = new SizeBasedTriggeringPolicy<>();
    limit.setContext(context);
    limit.setMaxFileSize(FileSize.valueOf("8MB"));
    limit.setCheckIncrement(Duration.buildByMilliseconds(0));
    limit.start();
    appender.setTriggeringPolicy(limit);

    appender.start();
    if (!appender.isStarted()) {
      throw new SetupFailure("cannot write the log " + file + ". Give another place with --log.");
    }
    QueuedAppender queue = new QueuedAppender(appender);
    queue.setName(QUEUE);
    queue.start();
    return queue;
  }

  /** Waits until the lines so far are in the file, but no longer than so many seconds. */
  static void flush(int seconds) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    for (String logger : List.of(Logger.ROOT_LOGGER_NAME, ACTIONS)) {
      if (context.getLogger(logger).getAppender(QUEUE) instanceof QueuedAppender queue) {
        queue.flush(java.time.Duration.ofSeconds(seconds));
      }
    }
  }

  /**
   * Logback's own policies read the path as a pattern, and fail on a folder with "%" in its name.
   */
  private static final class KeepOne extends RollingPolicyBase {
    private final Path file;

    KeepOne(Path file) {
      this.file = file;
    }

    @Override
    public String getActiveFileName() {
      return file.toString();
    }

    @Override
    public void rollover() {
      try {
        Files.move(file, Path.of(file + ".1"), StandardCopyOption.REPLACE_EXISTING);
      } catch (IOException e) {
        throw new RolloverFailure("cannot rotate " + file, e);
      }
    }
  }
}
