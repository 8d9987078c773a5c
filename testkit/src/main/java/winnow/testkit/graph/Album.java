package winnow.testkit.graph;

import java.util.List;

/** A folder whose items point back at it. It is small enough to be made in one commit. */
public final class Album implements Part {
  private final Session session;
  private final List<Known> objects;
  private boolean abandoned;

  private Album(Session session, List<Known> objects) {
    this.session = session;
    this.objects = objects;
  }

  /** Commits an album, appended to the holder's references, and adds it to the site. */
  public static Album create(Session session, Site site, Known holder, int items) {
    var album = new Album(session, session.fresh(items + 1));
    List<Known> members = album.items();
    Edit edit = session.edit().write(album.objects.getFirst(), Known.ids(members));
    members.forEach(item -> edit.write(item, album.id()));
    edit.link(holder, album.id()).commit();
    return site.add(album);
  }

  public long id() {
    return objects.getFirst().id();
  }

  public List<Known> items() {
    return objects.subList(1, objects.size());
  }

  public long[] ids() {
    return Known.ids(objects);
  }

  /** Notes that it is detached and will not be linked again. */
  public void abandon() {
    abandoned = true;
  }

  @Override
  public Census census() {
    return abandoned ? Census.ofDead(objects) : Census.ofLive(objects);
  }

  @Override
  public void check() {
    if (abandoned) {
      session.expectDead(ids());
    } else {
      session.expectLive(objects);
    }
  }
}
