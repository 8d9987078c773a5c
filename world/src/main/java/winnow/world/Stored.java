package winnow.world;

import java.util.random.RandomGenerator;

/** What a disk holds at one path. */
abstract sealed class Stored permits StoredFile, StoredTable {
  /** How many times it is open. */
  int handles;

  abstract long allocatedBytes();

  abstract Stored copy();

  abstract void losePower(RandomGenerator random, double keptShare);

  abstract void damage(RandomGenerator random);
}
