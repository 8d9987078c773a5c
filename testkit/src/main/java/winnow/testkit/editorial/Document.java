package winnow.testkit.editorial;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;

/**
 * A head and its parts, on 10 to 50 consecutive ids. The head refers to its parts and its folder;
 * each part refers to the head, and some to a shared asset.
 */
record Document(List<Known> objects) {
  static final int MAX_SIZE = 50;
  static final int MEAN_SIZE = 17;

  /** Mostly short, or a tenth of the commits detaching would take more than 3 writes a commit. */
  static int size(RandomGenerator random) {
    return 10 + (int) ((MAX_SIZE - 9) * Math.pow(random.nextDouble(), 4.5));
  }

  static Document at(long firstId, int size) {
    return new Document(LongStream.range(firstId, firstId + size).mapToObj(Known::new).toList());
  }

  Known head() {
    return objects.getFirst();
  }

  long id() {
    return head().id();
  }

  List<Known> parts() {
    return objects.subList(1, objects.size());
  }

  long[] headRefs(long folder) {
    long[] refs = Known.ids(objects);
    refs[0] = folder;
    return refs;
  }

  long[] partRefs(Assets assets, RandomGenerator random) {
    return random.nextInt(4) == 0 ? new long[] {id(), assets.draw(random)} : new long[] {id()};
  }

  void write(Edit edit, long folder, long mark, Assets assets, RandomGenerator random) {
    edit.writeMarked(head(), mark, headRefs(folder));
    parts().forEach(part -> edit.writeMarked(part, mark, partRefs(assets, random)));
  }
}
