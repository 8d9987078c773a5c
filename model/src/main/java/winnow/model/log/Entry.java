package winnow.model.log;

/** A record at its place in the log. */
public record Entry(long tid, LogRecord record) {}
