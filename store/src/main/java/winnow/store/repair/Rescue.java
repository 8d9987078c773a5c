package winnow.store.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import winnow.model.message.Request;
import winnow.replica.Replica;
import winnow.replica.RescueCalls;
import winnow.runtime.Unavailable;
import winnow.store.Contents;
import winnow.store.objects.Header;

/** Takes the bodies that this copy lacks from data that some node is about to delete. */
public final class Rescue {
  private final Replica replica;
  private final Contents contents;
  private final Bodies bodies;

  public Rescue(Replica replica, Contents contents, Bodies bodies) {
    this.replica = replica;
    this.contents = contents;
    this.bodies = bodies;
  }

  /** In a fiber. */
  public RescueCalls.DamagedBodies list(RescueCalls.ListDamaged request) {
    replica.awaitSaved();
    var tuning = contents.tuning().reading();
    List<RescueCalls.Wanted> wanted = new ArrayList<>();
    long bytes = 0;
    for (Damage.Entry entry :
        contents
            .damage()
            .list(request.from().id(), request.from().version(), tuning.streamObjects())) {
      wanted.add(new RescueCalls.Wanted(entry.id(), entry.version()));
      bytes += bodies.wanted(entry.id(), entry.version()).map(it -> it.body().size()).orElse(0);
      if (bytes >= tuning.streamBytes()) {
        break;
      }
    }
    return new RescueCalls.DamagedBodies(wanted, bytes);
  }

  /** In a fiber. */
  public Request.Done take(RescueCalls.Offer offer) {
    List<Header> headers = new ArrayList<>();
    List<PeerBodies.Sound> sound = new ArrayList<>();
    for (RescueCalls.Found found : offer.bodies()) {
      Optional<Header> header = bodies.wanted(found.which().id(), found.which().version());
      if (header.isPresent() && header.get().body().matches(found.body())) {
        headers.add(header.get());
        sound.add(new PeerBodies.Sound(found.body(), "the old data of " + offer.source()));
      }
    }
    bodies.restore(headers, sound);
    readBack(
        headers.stream().flatMap(it -> bodies.wanted(it.id(), it.version()).stream()).toList());
    return new Request.Done();
  }

  private void readBack(List<Header> headers) {
    bodies.check(headers, false);
    for (Header header : headers) {
      if (contents.damage().get(header.id(), header.version()).isPresent()) {
        throw new Unavailable("the body of object " + header.id() + " is still damaged");
      }
    }
  }
}
