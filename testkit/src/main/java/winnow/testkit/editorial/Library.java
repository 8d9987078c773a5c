package winnow.testkit.editorial;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import winnow.testkit.Parallel;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Census;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Part;
import winnow.testkit.graph.Session;
import winnow.testkit.graph.Site;
import winnow.testkit.graph.Zipf;

/**
 * What editors work on: sections of folders of documents, and shared assets.
 *
 * <p>One document in fifty is a proof. Proofs lie among the others, but hang from a list in their
 * section, and their bodies are marked: they are the cohort whose space is followed.
 */
public final class Library implements Part {
  private static final int FOLDER_SIZE = 16;
  private static final int SECTION_SIZE = 32;
  private static final int PROOF_ONE_IN = 50;
  private static final int AT_ONCE = 32;

  private record Section(Known object, Known list, List<Folder> folders, List<Document> proofs) {}

  private final Session session;
  private final Assets assets;
  private final List<Section> sections = new ArrayList<>();
  private final List<Folder> folders = new ArrayList<>();
  private final Zipf popularity;
  private final long mark;
  private final AtomicLong missing = new AtomicLong();
  private final LongArrayList deadIds = new LongArrayList();
  private long deadBytes;

  private Library(Session session, long objects) {
    this.session = session;
    int assetCount = Math.clamp(objects / 200, 1, 10_000);
    this.assets = new Assets(session.fresh(assetCount), new Zipf(assetCount));
    int folderCount = (int) Math.max(2, Math.ceilDiv(objects, FOLDER_SIZE * Document.MEAN_SIZE));
    this.popularity = new Zipf(folderCount);
    this.mark = HashCommon.murmurHash3(session.bodies().seed() + assets.objects().getFirst().id());
    LongUnaryOperator ids = session.allocate(folderCount);
    for (int i = 0; i < folderCount; i++) {
      folders.add(new Folder(ids.applyAsLong(i)));
    }
    for (int from = 0; from < folderCount; from += SECTION_SIZE) {
      List<Known> own = session.fresh(2);
      var members = List.copyOf(folders.subList(from, Math.min(folderCount, from + SECTION_SIZE)));
      sections.add(new Section(own.get(0), own.get(1), members, new ArrayList<>()));
    }
    Collections.shuffle(folders, new SplittableRandom(session.bodies().seed()));
  }

  /** Commits a library of at least about this many objects, and adds it to the site. */
  public static Library load(Session session, Site site, long objects) {
    var library = new Library(session, objects);
    library.load(site.holder());
    return site.add(library);
  }

  /** What opens the proofs' bodies. */
  public long mark() {
    return mark;
  }

  public long proofObjects() {
    return sections.stream()
        .flatMap(section -> section.proofs().stream())
        .mapToLong(proof -> proof.objects().size())
        .sum();
  }

  /** Detaches every proof, in one commit. */
  public Edit.Receipt detachProofs() {
    Edit edit = session.edit();
    sections.forEach(section -> edit.write(section.list()));
    Edit.Receipt receipt = edit.commit();
    for (Section section : sections) {
      section.proofs().forEach(this::bury);
      section.proofs().clear();
    }
    return receipt;
  }

  @Override
  public synchronized Census census() {
    return Census.ofLive(live()).plus(new Census(0, 0, deadIds.size(), deadBytes));
  }

  @Override
  public synchronized void check() {
    session.expectLive(live());
    session.expectDead(deadIds.toLongArray());
  }

  Assets assets() {
    return assets;
  }

  /** The documents that were detached and not yet replaced or brought back. */
  AtomicLong missing() {
    return missing;
  }

  /** Claims a folder, by popularity among those that no other editor is using. */
  Optional<Folder> claim(Predicate<Folder> suitable, RandomGenerator random) {
    for (int attempt = 0; attempt < 64; attempt++) {
      Folder folder = folders.get(popularity.draw(random));
      if (folder.claim()) {
        if (suitable.test(folder)) {
          return Optional.of(folder);
        }
        folder.release();
      }
    }
    return Optional.empty();
  }

  /** Notes that a detached document will never be linked again. */
  synchronized void bury(Document document) {
    for (Known object : document.objects()) {
      deadIds.add(object.id());
      deadBytes += object.length();
    }
  }

  private List<Known> live() {
    var live = new ArrayList<>(assets.objects());
    for (Section section : sections) {
      live.add(section.object());
      live.add(section.list());
      section.proofs().forEach(proof -> live.addAll(proof.objects()));
    }
    for (Folder folder : folders) {
      live.add(folder.object());
      folder.documents().forEach(document -> live.addAll(document.objects()));
    }
    return live;
  }

  private void load(Known holder) {
    var tops = new ArrayList<Known>();
    Edit edit = session.edit();
    for (Section section : sections) {
      edit.write(section.object(), section.list().id()).write(section.list());
      tops.add(section.object());
    }
    // A commit for each thousand assets, since their bodies may be large.
    for (Known asset : assets.objects()) {
      edit.write(asset);
      tops.add(asset);
      if (tops.size() % 1_000 == 0) {
        edit.write(holder, Known.ids(tops)).commit();
        edit = session.edit();
      }
    }
    edit.write(holder, Known.ids(tops)).commit();
    Parallel.each(
        sections.size(), AT_ONCE, i -> fill(sections.get(i), new SplittableRandom(mark + i)));
  }

  private void fill(Section section, RandomGenerator random) {
    var members = LongArrayList.of(section.list().id());
    var sizes = new int[section.folders().size() * FOLDER_SIZE];
    Arrays.setAll(sizes, _ -> Document.size(random));
    long nextId = session.client().allocate(Arrays.stream(sizes).sum());
    int made = 0;
    for (Folder folder : section.folders()) {
      Edit edit = session.edit();
      for (int i = 0; i < FOLDER_SIZE; i++) {
        Document document = Document.at(nextId, sizes[made]);
        nextId += sizes[made];
        boolean proof = made++ % PROOF_ONE_IN == FOLDER_SIZE / 2;
        (proof ? section.proofs() : folder.documents()).add(document);
        document.write(edit, folder.id(), proof ? mark : Bodies.UNMARKED, assets, random);
      }
      members.add(folder.id());
      edit.write(folder.object(), folder.refs())
          .write(section.object(), members.toLongArray())
          .write(section.list(), section.proofs().stream().mapToLong(Document::id).toArray())
          .commit();
    }
    Edit corrections = session.edit().write(section.list(), section.list().refs());
    for (Document proof : section.proofs()) {
      Known part = proof.parts().get(random.nextInt(proof.parts().size()));
      corrections.writeMarked(part, mark, proof.partRefs(assets, random));
    }
    corrections.commit();
  }
}
