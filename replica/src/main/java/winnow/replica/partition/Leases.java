package winnow.replica.partition;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import winnow.runtime.KeyValues;
import winnow.runtime.Loop;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/** Snapshots of a copy's table, each kept for as long as someone goes on asking for it. */
public final class Leases {
  private static final class Lease {
    final Promise<KeyValues.Snapshot> snapshot;
    long renewedAt;

    Lease(Promise<KeyValues.Snapshot> snapshot, long now) {
      this.snapshot = snapshot;
      this.renewedAt = now;
    }
  }

  private final Loop loop;
  private final long lifetimeMs;
  private final Map<Long, Lease> leases = new LinkedHashMap<>();

  public Leases(Loop loop, long lifetimeMs) {
    this.loop = loop;
    this.lifetimeMs = lifetimeMs;
  }

  public void addIfAbsent(long name, Supplier<Promise<KeyValues.Snapshot>> snapshot) {
    leases.computeIfAbsent(name, _ -> new Lease(snapshot.get(), loop.millis()));
  }

  /** In a fiber: the snapshot, once it is taken. */
  public KeyValues.Snapshot renew(long name) {
    Lease lease = leases.get(name);
    if (lease == null) {
      throw new Unavailable("this copy does not keep snapshot " + name + ", or no longer does");
    }
    lease.renewedAt = loop.millis();
    return lease.snapshot.await();
  }

  public void release(long name) {
    Lease lease = leases.remove(name);
    if (lease != null) {
      lease.snapshot.whenDone(() -> lease.snapshot.await().close());
    }
  }

  public void expire() {
    for (long name : List.copyOf(leases.keySet())) {
      if (loop.millis() - Objects.requireNonNull(leases.get(name)).renewedAt > lifetimeMs) {
        release(name);
      }
    }
  }
}
