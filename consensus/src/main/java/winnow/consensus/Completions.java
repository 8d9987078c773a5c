package winnow.consensus;

import com.google.common.util.concurrent.ForwardingExecutorService;
import java.lang.reflect.Field;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import org.apache.ratis.server.RaftServer;

/**
 * Has a follower finish its appends on the loop that answers them. Ratis would wake a thread of its
 * own pool between the fsync and that loop, and has no setting for it.
 */
final class Completions extends ForwardingExecutorService {
  private static final Field POOL =
      Internals.field(
          Internals.type("org.apache.ratis.server.impl.RaftServerImpl"), "serverExecutor");

  private final ExecutorService pool;
  private final Executor loop;

  private Completions(ExecutorService pool, Executor loop) {
    this.pool = pool;
    this.loop = loop;
  }

  /** Call before the server starts. */
  static void install(RaftServer.Division server, Executor loop) {
    try {
      POOL.set(server, new Completions((ExecutorService) POOL.get(server), loop));
    } catch (IllegalAccessException e) {
      throw new LinkageError("this version of Ratis finishes its appends otherwise", e);
    }
  }

  @Override
  protected ExecutorService delegate() {
    return pool;
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }
}
