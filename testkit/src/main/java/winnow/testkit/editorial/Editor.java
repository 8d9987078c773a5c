package winnow.testkit.editorial;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.DelayQueue;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import winnow.testkit.Time;
import winnow.testkit.graph.Bodies;
import winnow.testkit.graph.Edit;
import winnow.testkit.graph.Known;
import winnow.testkit.graph.Session;
import winnow.testkit.measure.Meter;
import winnow.testkit.measure.OrphanWatch;

/** One application server. Each turn is a read, which is checked, and then one commit. */
final class Editor {
  private static final int ID_BLOCK = 512;
  private static final long SECOND = 1_000_000_000;

  /** What all editors share. */
  record Office(
      Session session,
      Library library,
      DelayQueue<Orphan> orphans,
      Meter meter,
      OrphanWatch watch) {}

  private final Office office;
  private final Session session;
  private final Library library;
  private final RandomGenerator random;
  private final List<Folder> claimed = new ArrayList<>();
  private long nextId;
  private long endId;
  private long due;
  private OptionalLong hub = OptionalLong.empty();

  Editor(Office office, RandomGenerator random) {
    this.office = office;
    this.session = office.session();
    this.library = office.library();
    this.random = random;
  }

  /** Fetches ids between turns, as a server would. */
  void prepare() {
    if (endId - nextId < Document.MAX_SIZE) {
      nextId = session.client().allocate(ID_BLOCK);
      endId = nextId + ID_BLOCK;
    }
  }

  void takeTurn(long due, Pace pace) {
    this.due = due;
    this.hub = pace.hub();
    while (!attempt(pace.mix())) {
      Time.sleep(Duration.ofMillis(1));
    }
  }

  /** False if the folders that it needs are in use. */
  private boolean attempt(Mix mix) {
    try {
      Orphan orphan = office.orphans().poll();
      if (orphan != null) {
        if (claim(Folder::hasRoom)) {
          relink(orphan, claimed.getFirst());
          return true;
        }
        office.orphans().add(orphan);
        return false;
      }
      Action action = mix.draw(random);
      boolean creates =
          action == Action.CREATE && library.missing().get() > office.orphans().size();
      if (!claim(creates ? Folder::hasRoom : Folder::hasDocuments)
          || (action == Action.MOVE && !claim(Folder::hasRoom))) {
        return false;
      }
      Folder folder = claimed.getFirst();
      switch (creates || action != Action.CREATE ? action : Action.EDIT) {
        case EDIT -> edit(folder.any(random));
        case CREATE -> create(folder);
        case MOVE -> move(folder, claimed.getLast());
        case DETACH, CUT, UNDO, RACE -> detach(folder, action);
      }
      return true;
    } finally {
      claimed.forEach(Folder::release);
      claimed.clear();
    }
  }

  private boolean claim(Predicate<Folder> suitable) {
    return library.claim(suitable, random).map(claimed::add).isPresent();
  }

  private void edit(Document document) {
    Known part = document.parts().get(random.nextInt(document.parts().size()));
    read(document.head(), part);
    Edit edit = session.edit().write(part, document.partRefs(library.assets(), random));
    commit(random.nextBoolean() ? edit : edit.write(document.head(), document.head().refs()));
  }

  private void create(Folder folder) {
    library.missing().decrementAndGet();
    Document document = Document.at(nextId, Document.size(random));
    nextId += document.objects().size();
    read(folder.object());
    folder.documents().add(document);
    Edit edit = session.edit().write(folder.object(), folder.refs());
    document.write(edit, folder.id(), Bodies.UNMARKED, library.assets(), random);
    commit(edit);
  }

  private void move(Folder from, Folder to) {
    Document document = from.any(random);
    read(from.object(), to.object(), document.head());
    from.documents().remove(document);
    to.documents().add(document);
    commit(
        session
            .edit()
            .write(from.object(), from.refs())
            .write(to.object(), to.refs())
            .write(document.head(), document.headRefs(to.id())));
  }

  private void detach(Folder folder, Action action) {
    Document document = folder.any(random);
    read(folder.object());
    folder.documents().remove(document);
    Edit.Receipt receipt = commit(session.edit().write(folder.object(), folder.refs()));
    library.missing().incrementAndGet();
    office.meter().detached();
    long windowEnd = session.windowEnd(receipt);
    if (action == Action.DETACH) {
      library.bury(document);
      office.watch().follow(document.objects().getLast().id(), windowEnd);
      return;
    }
    long returns =
        switch (action) {
          case CUT -> receipt.acknowledged() + random.nextLong(SECOND);
          case UNDO -> receipt.sent() + random.nextLong(session.window().toNanos() * 4 / 5);
          default -> windowEnd + random.nextLong(-SECOND / 5, SECOND * 4 / 5);
        };
    office.orphans().add(new Orphan(document, action, windowEnd, returns));
  }

  /** Links from memory, without reading the orphan, so that the commit itself must find out. */
  private void relink(Orphan orphan, Folder folder) {
    Document document = orphan.document();
    read(folder.object());
    Edit edit = session.edit().write(folder.object(), folder.refsWith(document));
    if (orphan.cause() != Action.RACE) {
      edit.write(document.head(), document.headRefs(folder.id()));
    }
    hub.ifPresent(edit::toggling);
    Optional<Edit.Receipt> receipt = Session.relink(edit, document.id(), orphan.windowEnd());
    if (orphan.cause() == Action.RACE) {
      office.meter().raced(due, receipt.isPresent());
    }
    if (receipt.isPresent()) {
      office.meter().committed(due, receipt.get());
      folder.documents().add(document);
      library.missing().decrementAndGet();
    } else {
      office.meter().refused(due);
      library.bury(document);
    }
  }

  private void read(Known... objects) {
    session.expectLive(List.of(objects));
  }

  private Edit.Receipt commit(Edit edit) {
    hub.ifPresent(edit::toggling);
    Edit.Receipt receipt = edit.commit();
    office.meter().committed(due, receipt);
    return receipt;
  }
}
