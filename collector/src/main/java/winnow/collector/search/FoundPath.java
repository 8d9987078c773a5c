package winnow.collector.search;

import java.util.function.LongConsumer;

/** The way from where a climb ended down to where it began. No object is on it twice. */
interface FoundPath {
  /** It has no more objects than this, with both ends. */
  long mostObjects();

  /** In a fiber. Each object refers to the next. The action may wait. */
  void forEachFromTheTop(LongConsumer action);
}
