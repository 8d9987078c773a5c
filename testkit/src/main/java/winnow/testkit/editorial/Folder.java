package winnow.testkit.editorial;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;
import winnow.testkit.graph.Known;

/** A folder and its documents, which belong to the editor that has claimed it. */
final class Folder {
  private static final int CAPACITY = 48;

  private final Known object;
  private final List<Document> documents = new ArrayList<>();
  private final AtomicBoolean claimed = new AtomicBoolean();

  Folder(long id) {
    this.object = new Known(id);
  }

  Known object() {
    return object;
  }

  long id() {
    return object.id();
  }

  List<Document> documents() {
    return documents;
  }

  boolean hasDocuments() {
    return !documents.isEmpty();
  }

  boolean hasRoom() {
    return documents.size() < CAPACITY;
  }

  Document any(RandomGenerator random) {
    return documents.get(random.nextInt(documents.size()));
  }

  long[] refs() {
    return documents.stream().mapToLong(Document::id).toArray();
  }

  long[] refsWith(Document added) {
    long[] refs = Arrays.copyOf(refs(), documents.size() + 1);
    refs[documents.size()] = added.id();
    return refs;
  }

  boolean claim() {
    return claimed.compareAndSet(false, true);
  }

  void release() {
    claimed.set(false);
  }
}
