package winnow.testkit.editorial;

import java.util.List;
import java.util.random.RandomGenerator;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Zipf;

/** Objects that many documents share, the first ones most. */
record Assets(List<Known> objects, Zipf popularity) {
  long draw(RandomGenerator random) {
    return objects.get(popularity.draw(random)).id();
  }
}
