package winnow.replica.partition;

import winnow.runtime.Promise;

/**
 * Makes a copy's writers wait, in their fibers, while its unsaved changes do not fit in memory or
 * on the disk.
 */
final class UnsavedRoom {
  private static final long ROOM_POLL_MS = 2;

  /** Background work leaves part of the unsaved limit free, so that the log never waits for it. */
  private static final double BACKGROUND_ROOM = 2 / 3.0;

  private final Lane<?> lane;
  private final Scope scope;
  private final Saver saver;
  private final Promise<?> stopped;

  UnsavedRoom(Lane<?> lane, Scope scope, Saver saver, Promise<?> stopped) {
    this.lane = lane;
    this.scope = scope;
    this.saver = saver;
    this.stopped = stopped;
  }

  void awaitForLog() {
    awaitRoom(1);
    awaitDiskRoom();
  }

  void awaitForBackground() {
    awaitRoom(BACKGROUND_ROOM);
  }

  void awaitIdleSaver() {
    saver.holdBack(true);
    while (!stopped.isDone() && !saver.isIdle()) {
      lane.loop().sleep(ROOM_POLL_MS);
    }
    saver.holdBack(false);
  }

  private void awaitRoom(double share) {
    scope.run(saver::saveIfDue);
    while (!stopped.isDone() && (saver.isFullerThan(share) || lane.isOverfull())) {
      lane.loop().sleep(ROOM_POLL_MS);
    }
  }

  /** A copy that cannot save falls behind, so that a sibling leads in its place. */
  private void awaitDiskRoom() {
    while (!stopped.isDone() && saver.lacksRoom()) {
      lane.loop().sleep(Chores.BEAT_MS);
    }
  }
}
