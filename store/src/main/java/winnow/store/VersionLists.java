package winnow.store;

import java.util.ArrayList;
import java.util.List;
import winnow.model.message.StoreCalls;
import winnow.model.message.StoreCalls.State;
import winnow.replica.Replica;
import winnow.store.objects.Header;
import winnow.store.objects.OldRow;

/**
 * Lists an object's versions. Each is the key of the row before it, so a page costs its own length,
 * however many versions the window holds.
 */
record VersionLists(Replica replica, Contents contents) {
  StoreCalls.Versions list(StoreCalls.ListVersions request) {
    replica.awaitPosition(request.need());
    replica.rows().readAhead(() -> lookUp(request));
    return lookUp(request);
  }

  private StoreCalls.Versions lookUp(StoreCalls.ListVersions request) {
    long id = request.id();
    long oldest = replica.time().oldestSnapshot();
    if (replica.reclaimed().contains(id)) {
      return new StoreCalls.Versions(State.RECLAIMED, oldest, List.of());
    }
    if (contents.at(id, request.at()) == null) {
      return new StoreCalls.Versions(State.ABSENT, oldest, List.of());
    }
    List<StoreCalls.Version> versions = new ArrayList<>();
    Header header = contents.at(id, Math.min(request.at(), request.before() - 1));
    long replacedAt =
        header == null || header.replaced() == null ? Long.MAX_VALUE : header.replaced().at();
    while (header != null && replacedAt > oldest && versions.size() < request.limit()) {
      versions.add(
          new StoreCalls.Version(
              header.version(), replacedAt > request.at() ? 0 : replacedAt, header.body().size()));
      replacedAt = header.version();
      header = contents.oldVersions().replacedAt(id, replacedAt).map(OldRow::header).orElse(null);
    }
    return new StoreCalls.Versions(State.PRESENT, oldest, versions);
  }
}
