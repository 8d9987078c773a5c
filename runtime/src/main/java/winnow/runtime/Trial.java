package winnow.runtime;

/** Lets each kind of background work run only in its own seconds: 0 none, 1-3 one kind, 4 all. */
public final class Trial {
  public static boolean in(int slot) { return System.currentTimeMillis() / 2000 % 7 == slot && new java.io.File(System.getenv("LAT") + ".on").exists(); }

  public static void gate(Loop loop, int kind) {
    while (true) {
      long slot = System.currentTimeMillis() / 2000 % 7;
      if (slot == kind || slot == 4 || slot == 5 || (slot == 6 && kind == 2)) return;
      loop.sleep(20);
    }
  }
}
