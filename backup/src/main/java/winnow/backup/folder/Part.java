package winnow.backup.folder;

/** A file that has been written, and its whole size. */
public record Part(Cover cover, long bytes) {}
