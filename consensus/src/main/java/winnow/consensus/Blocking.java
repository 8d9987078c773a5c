package winnow.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import winnow.runtime.Loop;

/** Disk work that a fiber waits for. */
interface Blocking<T> {
  T run() throws IOException;

  /** Runs the work off the loop. An IOException stops the node. */
  static <T> T await(Loop loop, Blocking<T> work) {
    return loop.offload(
            () -> {
              try {
                return work.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e.getMessage(), e);
              }
            })
        .await();
  }
}
