package winnow.testkit.chaos.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import winnow.v1.StoredObject;
import winnow.v1.Write;

/**
 * What the root refers to: a folder for each client, boards that all of them write, and assets that
 * documents share.
 */
record Office(long first, int folders) {
  private static final int BOARDS = 200;
  private static final int ASSETS = 200;

  static Office open(Client client, StoredObject root, int folders) {
    int count = BOARDS + ASSETS + folders;
    long first = client.allocate(count);
    List<Long> ids = LongStream.range(first, first + count).boxed().toList();
    List<Write> writes = new ArrayList<>(List.of(client.rewrite(root, ids)));
    ids.forEach(id -> writes.add(client.write(id, 0, List.of())));
    client.require(writes);
    return new Office(first, folders);
  }

  /** Skewed, so that a few boards are fought over. */
  long board(RandomGenerator random) {
    return first + random.nextInt(1 + random.nextInt(BOARDS));
  }

  long asset(RandomGenerator random) {
    return first + BOARDS + random.nextInt(ASSETS);
  }

  long folder(int number) {
    return first + BOARDS + ASSETS + Objects.checkIndex(number, folders);
  }
}
