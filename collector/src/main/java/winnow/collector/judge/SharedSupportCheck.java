package winnow.collector.judge;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import winnow.collector.judge.JudgeCalls.Trust;
import winnow.collector.search.SearchContext;
import winnow.model.IdSet;
import winnow.runtime.Promise;
import winnow.runtime.Unavailable;

/**
 * A {@link SupportCheck} of any number of objects, in portions. Other collectors take one portion
 * after another, so the judge's core handles only bitmaps, and a slow helper takes fewer. What a
 * helper fails at goes back to the judge, whose own calls are repeated.
 */
final class SharedSupportCheck {
  /** Every portion needs every partition. With more, a busy one would answer them all too late. */
  private static final int HELPERS_AT_ONCE = 8;

  private final SearchContext context;
  private final Trust trust;
  private final int portion;
  private final IdSet failed = new IdSet();
  private final IdSet lacking = new IdSet();
  private IdSet rest;

  private SharedSupportCheck(SearchContext context, IdSet ids, Trust trust) {
    this.context = context;
    this.trust = trust;
    portion = context.limits().condemnIds();
    rest = ids.copy();
  }

  /** In a fiber. */
  static IdSet unseatedAmong(SearchContext context, IdSet ids, Trust trust) {
    return new SharedSupportCheck(context, ids, trust).run();
  }

  private IdSet run() {
    List<Promise<Boolean>> helping = new ArrayList<>();
    var unused = new ArrayDeque<>(helpers().entrySet());
    for (int i = Math.min(HELPERS_AT_ONCE, unused.size()); i > 0; i--) {
      helping.add(context.replica().loop().fork(() -> handOutToEach(unused)));
    }
    try {
      checkHere(rest);
    } finally {
      rest = new IdSet();
    }
    Promise.awaitAll(helping);
    checkHere(failed);
    return lacking;
  }

  /** By address, one partition that the node serves. There are fewer than there are portions. */
  private Map<String, Integer> helpers() {
    Map<String, Integer> helpers = new LinkedHashMap<>();
    long wanted = Math.ceilDiv(rest.size(), portion) - 1;
    for (int to = context.replica().partitions() - 1; to >= 0 && helpers.size() < wanted; to--) {
      int partition = to;
      helpers.putIfAbsent(context.copies().insistOn(() -> context.copies().choose(partition)), to);
    }
    return helpers;
  }

  private void checkHere(IdSet ids) {
    var check = new SupportCheck(context.replica(), context.copies(), context.view(), trust);
    while (!ids.isEmpty()) {
      context.checkStillWanted();
      lacking.addAll(check.unseatedAmong(ids.take(portion)));
    }
  }

  /** The next helper takes the place of one that has failed. */
  private boolean handOutToEach(Queue<Map.Entry<String, Integer>> unused) {
    for (Map.Entry<String, Integer> helper; !rest.isEmpty() && (helper = unused.poll()) != null; ) {
      handOut(helper.getKey(), helper.getValue());
    }
    return true;
  }

  private void handOut(String node, int partition) {
    while (!rest.isEmpty()) {
      var request =
          new JudgeCalls.FindUnseated(partition, context.view(), rest.take(portion), trust);
      try {
        lacking.addAll(context.copies().ask(node, request, context.view()).await().ids());
      } catch (Unavailable e) {
        context.replica().counters().get("calls_repeated").increment();
        failed.addAll(request.ids());
        return;
      }
    }
  }
}
