package winnow.store.freeing;

import winnow.runtime.Heap;

/** How many bytes all of a node's {@link Plan}s may take. */
public record PlanMemory(long bytes) {
  static final PlanMemory STANDARD = new PlanMemory(Heap.ofThisJvm().part(3));
}
