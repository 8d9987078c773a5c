package winnow.simulator.story.judge;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.simulator.story.Story.ROOT;
import static winnow.world.RequestNames.is;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import winnow.collector.index.CollectorTuning;
import winnow.collector.judge.JudgeTuning;
import winnow.model.Role;
import winnow.model.log.JudgeRecord;
import winnow.model.log.LedgerRecord;
import winnow.model.log.LogRecord;
import winnow.model.message.Order;
import winnow.simulator.Dice;
import winnow.simulator.cluster.Layout;
import winnow.simulator.cluster.Node;
import winnow.simulator.oracle.Life;
import winnow.simulator.story.Story;
import winnow.simulator.workload.Draft;
import winnow.world.Wires;

/**
 * Random sites whose folders share documents, and commits that unseat many of those at once. The
 * oracle checks each verdict, and the ranks after each record. {@code -Dsites=N} tries more.
 */
class ManyUnseatedStoriesTest {
  private static final int FIRST = Integer.getInteger("first", 0);
  private static final int SITES = Integer.getInteger("sites", 6);
  private static final int RING_STEP = 5;

  /** What the index has been through. */
  private enum Past {
    COMMITS,
    BUILD,
    BUILD_WITHOUT_SUPPORTS
  }

  @Test
  void withTheRanksOfTheirBirth() {
    runEach(Past.COMMITS, false, "falls_searched", "ranks_raised");
  }

  @Test
  void withTheRankOfABuild() {
    runEach(Past.BUILD, false, "falls_searched", "support_chains_followed");
  }

  @Test
  void whileSupportsAreMended() {
    runEach(Past.BUILD_WITHOUT_SUPPORTS, false, "falls_searched", "objects_reseated");
  }

  @Test
  void whileCollectorsCrash() {
    runEach(Past.COMMITS, true, "falls_searched");
    runEach(Past.BUILD, true, "falls_searched");
  }

  private static void runEach(Past past, boolean crashes, String... mustHappen) {
    Map<String, Long> counted = new TreeMap<>();
    for (int seed = FIRST; seed < FIRST + SITES; seed++) {
      Site site = new Site(seed, past);
      try {
        site.run(crashes);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("site " + seed + ": " + e.getMessage(), e);
      }
      for (String name : mustHappen) {
        counted.merge(name, site.story.counted(name), Long::sum);
      }
    }
    System.out.println(counted);
    assertThat(counted.values()).as("%s", counted).allMatch(count -> count > 0);
  }

  private static final class Site {
    private final Dice dice;
    private final Past past;
    private final Story story;
    private final List<Long> all = new ArrayList<>();
    private final List<Long> tops = new ArrayList<>();
    private final List<Long> folders = new ArrayList<>();
    private final Map<Long, Long> loggedSupports = new HashMap<>();
    private long lastVerdict;
    private int crashesLeft;

    Site(int seed, Past past) {
      this.past = past;
      dice = new Dice(new SplittableRandom(31L * seed));
      story = new Story(seed, new Layout(1, 0, 1, 3, 1, 4, Story.GRACE_MS, tuning()));
      story.world.tune(JudgeTuning.WITHOUT_RUNS);
    }

    void run(boolean crashes) {
      for (int left = 3 + dice.below(3); left > 0; left--) {
        story.commit(this::addFolder);
      }
      story.commit(this::share);
      if (past != Past.COMMITS) {
        build();
      }
      story.order(new Order.Pause("orphans are linked again"));
      story.oracle.watch(entry -> noteSupports(entry.record()));
      story.world.wires().watch(this::sometimesCrash);
      for (int left = 6; left > 0; left--) {
        crashesLeft = crashes ? 2 : 0;
        story.commit(this::edit);
        if (dice.chance(0.7)) {
          story.healOnceJudged();
          assertSupportsLeadToTheRoot();
        }
      }
      crashesLeft = 0;
      story.healOnceJudged();
      assertSupportsLeadToTheRoot();
      story.commit(draft -> draft.write(ROOT).clear());
      story.settle();
    }

    private void build() {
      story.runUntilFloorPasses(story.oracle.lastCommit());
      if (past == Past.BUILD_WITHOUT_SUPPORTS) {
        story.world.wires().refuse(it -> is("HintCalls$Enlist", it.request()));
      }
      story.order(new Order.Rebuild());
      story.runUntil(LedgerRecord.Rebuilt.class::isInstance);
    }

    private void addFolder(Draft draft) {
      long folder = story.newId();
      draft.create(folder).link(ROOT, folder);
      boolean toTheFolder = dice.chance(0.15);
      for (int left = 15 + dice.below(25); left > 0; left--) {
        long top = addDocument(draft);
        draft.link(folder, top);
        if (toTheFolder) {
          draft.link(top, folder);
        }
        tops.add(top);
      }
      folders.add(folder);
    }

    private long addDocument(Draft draft) {
      List<Long> parts = new ArrayList<>(List.of(story.newId()));
      boolean parentPointers = dice.chance(0.7);
      draft.create(parts.getFirst());
      for (int left = dice.below(7); left > 0; left--) {
        long parent = dice.chance(0.5) ? parts.getLast() : dice.among(parts);
        long part = story.newId();
        draft.create(part).link(parent, part);
        if (parentPointers) {
          draft.link(part, parent);
        }
        if (dice.chance(0.15)) {
          draft.link(part, dice.among(parts));
        }
        parts.add(part);
      }
      all.addAll(parts);
      return parts.getFirst();
    }

    /** Revisions lie further from the root than documents, so they are nobody's first support. */
    private void share(Draft draft) {
      long live = ROOT;
      for (long below : story.newIds(3)) {
        draft.create(below).link(live, below);
        live = below;
      }
      for (int left = tops.size() / dice.oneOf(1, 3, 20); left > 0; left--) {
        long revision = story.newId();
        draft.create(revision).link(live, revision).link(revision, someone(0.15));
      }
      for (long folder : folders) {
        addRing(draft, folder, live, 1);
        addRing(draft, folder, live, 2);
      }
      for (int left = tops.size() / dice.oneOf(1, 1, 4, 50); left > 0; left--) {
        draft.link(dice.among(all), someone(0.25));
      }
    }

    /** The folder's links are the supports, and a revision keeps the ring by a link in between. */
    private void addRing(Draft draft, long folder, long live, int entries) {
      long[] ring = story.newIds(entries * RING_STEP);
      long[] revisions = story.newIds(RING_STEP);
      draft.create(ring).create(revisions);
      for (int i = 0; i < ring.length; i++) {
        draft.link(ring[i], ring[(i + 1) % ring.length]);
        if (i % RING_STEP == 0) {
          draft.link(folder, ring[i]);
        }
      }
      long newer = live;
      for (long revision : revisions) {
        draft.link(newer, revision);
        newer = revision;
      }
      draft.link(newer, ring[RING_STEP / 2]);
    }

    private long someone(double anyPart) {
      return dice.among(dice.chance(anyPart) ? all : tops);
    }

    private void edit(Draft draft) {
      for (int left = 1 + dice.below(2); left > 0; left--) {
        long folder = dice.among(folders);
        switch (dice.below(7)) {
          case 0 -> draft.link(dice.chance(0.5) ? ROOT : dice.among(all), folder);
          case 1 -> {
            List<Long> documents = List.copyOf(draft.write(folder));
            draft.write(folder).clear();
            draft.write(dice.among(folders)).addAll(documents);
          }
          case 2 -> draft.write(folder).clear();
          default -> draft.write(ROOT).removeAll(Set.of(folder));
        }
      }
    }

    private void noteSupports(LogRecord record) {
      if (record instanceof JudgeRecord.Verdict verdict
          && verdict.result().name() == story.oracle.verdicts().judged().name()
          && verdict.result().name() != lastVerdict) {
        lastVerdict = verdict.result().name();
        verdict.lines().stream()
            .filter(_ -> verdict.mayRaise())
            .forEach(line -> loggedSupports.put(line.id(), line.support()));
        verdict.lines().stream()
            .filter(_ -> !verdict.mayRaise())
            .forEach(line -> loggedSupports.remove(line.id()));
      }
    }

    /** Ranks would not show a cycle among the objects of a build. */
    private void assertSupportsLeadToTheRoot() {
      var graph = story.oracle.graph();
      List<Long> reached = new ArrayList<>(List.of(ROOT));
      Set<Long> seen = new HashSet<>(reached);
      for (int at = 0; at < reached.size(); at++) {
        long from = reached.get(at);
        for (long to : graph.get(from).newest().refs()) {
          if (loggedSupports.getOrDefault(to, from) == from && seen.add(to)) {
            reached.add(to);
          }
        }
      }
      assertThat(graph.present().stream().map(Life::id).filter(graph::isReachable))
          .as("living objects whose supports lead to the root")
          .allMatch(seen::contains);
    }

    private void sometimesCrash(Wires.Message message) {
      boolean isOfTheSearch =
          is("FindRaises", message.request())
              || is("SpreadCalls$Deliver", message.request())
              || message.request().toString().contains("raises=true");
      if (crashesLeft > 0 && isOfTheSearch && dice.chance(0.03)) {
        crashesLeft--;
        Node node = dice.among(story.fleet.nodes(Role.COLLECTOR));
        story.client.loop().execute(() -> story.restart(List.of(node)));
      }
    }

    private CollectorTuning tuning() {
      CollectorTuning usual = CollectorTuning.STANDARD;
      return new CollectorTuning(
          dice.oneOf(2, 8, 64),
          dice.oneOf(1, 4),
          dice.oneOf(2, 8),
          dice.oneOf(2, 20),
          dice.oneOf(4, 50_000),
          dice.oneOf(3, 16, 1_000),
          dice.oneOf(8, 100),
          usual.purgeIds(),
          usual.cacheBytes(),
          new CollectorTuning.Paging(8, 4_096, dice.oneOf(1, 100), 128, 64, 64, 64, 4_096, 16),
          usual.searching(),
          usual.sweeping(),
          usual.early(),
          new CollectorTuning.Spreading(
              dice.oneOf(4, 65_536),
              dice.oneOf(16, 512),
              dice.oneOf(1, 4),
              dice.oneOf(3, 1_000),
              dice.oneOf(2, 256),
              120_000,
              32),
          usual.storage());
    }
  }
}
