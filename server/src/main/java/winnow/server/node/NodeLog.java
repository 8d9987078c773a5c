package winnow.server.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.rolling.FixedWindowRollingPolicy;
import ch.qos.logback.core.rolling.RollingFileAppender;
import ch.qos.logback.core.rolling.SizeBasedTriggeringPolicy;
import ch.qos.logback.core.util.FileSize;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.platform.SetupFailure;

/** Sends a node's log to a file, and keeps three older ones. */
final class NodeLog {
  /** Control characters are replaced, so that a client's text cannot forge a line. */
  private static final String LINE =
      "%d{yyyy-MM-dd'T'HH:mm:ss.SSS'Z',UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\\p{Cntrl}','?'}%n";

  private NodeLog() {}

  static void writeTo(Path file) {
    LoggerContext context = (LoggerContext) LoggerFactory.getILoggerFactory();
    context.reset();
    RollingFileAppender<ILoggingEvent> appender = new RollingFileAppender<>();
    appender.setContext(context);
    appender.setFile(file.toString());

    PatternLayoutEncoder encoder = new PatternLayoutEncoder();
    encoder.setContext(context);
    encoder.setPattern(LINE);
    encoder.start();
    appender.setEncoder(encoder);

    FixedWindowRollingPolicy older = new FixedWindowRollingPolicy();
    older.setContext(context);
    older.setParent(appender);
    older.setFileNamePattern(file.toString().replaceAll("[%()]", "\\\\$0") + ".%i");
    older.setMaxIndex(3);
    older.start();
    appender.setRollingPolicy(older);

    SizeBasedTriggeringPolicy<ILoggingEvent> limit = new SizeBasedTriggeringPolicy<>();
    limit.setContext(context);
    limit.setMaxFileSize(FileSize.valueOf("8MB"));
    limit.start();
    appender.setTriggeringPolicy(limit);

    appender.start();
    if (!appender.isStarted()) {
      throw new SetupFailure("cannot write the log " + file + ". Give another place with --log.");
    }
    context.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(appender);
    context.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.WARN);
    // gRPC uses the JDK's logging, which writes to standard error.
    java.util.logging.Logger.getLogger("").setLevel(java.util.logging.Level.SEVERE);
    // Ratis warns without end while a member is down.
    context.getLogger("org.apache.ratis").setLevel(Level.ERROR);
    context.getLogger("winnow").setLevel(Level.INFO);
  }
}
