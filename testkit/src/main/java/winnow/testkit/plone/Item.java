package winnow.testkit.plone;

import java.util.ArrayList;
import java.util.List;
import winnow.testkit.graph.Known;

/**
 * A content item: a head in a folder, the parts that hang from the head, and entries in the
 * catalog. Nothing points back, so each entry dies as a fragment of its own.
 */
record Item(Known folder, Known head, List<Known> parts, List<Catalog.Entry> entries) {
  List<Known> objects() {
    var all = new ArrayList<>(parts);
    all.add(head);
    entries.forEach(entry -> all.add(entry.object()));
    return all;
  }
}
