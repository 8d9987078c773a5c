package winnow.collector.analyser;

import winnow.model.ReferenceDiff;
import winnow.model.log.Write;

/** An object that a commit wrote. */
final class Written {
  final long id;
  final int size;
  final ReferenceDiff referents;
  Use.Kind kind;

  /** If it is created: whether the commit gave it a referrer. */
  boolean linked;

  /** If it is created: the referrer by which a breadth-first pass came to it, or else itself. */
  long parent;

  /** How many references that pass had followed by then. */
  int depth;

  /** A created object that no such pass has come to yet. */
  boolean unvisited;

  Written(Write write) {
    id = write.id();
    size = write.size();
    referents = write.diff();
    kind = write.creates() ? Use.Kind.CREATED : Use.Kind.WRITTEN;
    parent = id;
    unvisited = write.creates();
  }

  boolean isCreated() {
    return kind != Use.Kind.WRITTEN;
  }
}
