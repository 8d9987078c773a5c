package winnow.testkit.graph.layout;

import static winnow.testkit.graph.layout.Slots.STRIPE;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Keeps both forests in order, and interleaves their branches: the subject in runs of 10 to 50,
 * each followed by a gap of neighbours. A stripe has two such runs. The two trunks come last.
 */
record Stripes(long seed, Slots slots) implements Placement {
  @Override
  public long position(long slot) {
    int gap = slots.gap();
    if (slot < slots.subjectFoliage()) {
      long stripe = slot / STRIPE;
      long offset = slot % STRIPE;
      return stripe * width() + offset + (offset < firstRun(stripe) ? 0 : gap);
    }
    if (slot < slots.subject()) {
      return striped() + slot - slots.subjectFoliage();
    }
    long stripe = (slot - slots.subject()) / (2L * gap);
    long offset = (slot - slots.subject()) % (2L * gap);
    return stripe >= slots.stripes()
        ? slot
        : stripe * width() + offset + (offset < gap ? firstRun(stripe) : STRIPE);
  }

  @Override
  public long slot(long position) {
    if (position >= striped()) {
      long offset = position - striped();
      return offset < slots.trunk() ? slots.subjectFoliage() + offset : position;
    }
    int gap = slots.gap();
    long stripe = position / width();
    long offset = position % width();
    int run = firstRun(stripe);
    if (offset < run || (offset >= run + gap && offset < STRIPE + gap)) {
      return stripe * STRIPE + offset - (offset < run ? 0 : gap);
    }
    return slots.subject() + stripe * 2 * gap + offset - (offset < run + gap ? run : STRIPE);
  }

  private int width() {
    return STRIPE + 2 * slots.gap();
  }

  private long striped() {
    return slots.stripes() * width();
  }

  private int firstRun(long stripe) {
    return 10 + Math.floorMod(HashCommon.murmurHash3(seed + stripe), 41);
  }
}
