package winnow.backup.storage;

import org.jspecify.annotations.Nullable;

/** A call has failed. That says nothing about any file, and a write may still have happened. */
public final class StorageFailure extends RuntimeException {
  private final boolean isOutage;

  /** A refusal, which waiting does not help. */
  public StorageFailure(String message) {
    super(message);
    isOutage = false;
  }

  StorageFailure(String message, boolean isOutage, @Nullable Throwable cause) {
    super(message, cause);
    this.isOutage = isOutage;
  }

  /** Whether the same call may succeed later. */
  public boolean isOutage() {
    return isOutage;
  }
}
