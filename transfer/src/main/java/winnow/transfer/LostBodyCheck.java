package winnow.transfer;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import winnow.model.IdSet;
import winnow.model.Topology;
import winnow.model.message.StoreCalls;
import winnow.runtime.Promise;
import winnow.store.BulkCalls.Item;
import winnow.store.BulkCalls.Version;
import winnow.store.objects.Body;

/**
 * One copy's answer, after every copy that is up has been asked for the bodies that it gave as
 * lost. Its mark may date from a time when the copy that has the body was away.
 *
 * @param lost the objects with a version whose body none of them supplied
 */
public record LostBodyCheck(List<Version> versions, IdSet lost) {
  private static final int BODIES_AT_ONCE = 32;
  private static final long TIMEOUT_MS = 5_000;

  /**
   * In a fiber. A copy that fails is not waited for: a new one does so for as long as it is being
   * made, and a backup that waited would fall out of the window.
   */
  public static LostBodyCheck on(
      TransferClient transferClient, int partition, List<Version> given, IdSet lost) {
    List<Version> versions = new ArrayList<>(given);
    List<Integer> lacking =
        IntStream.range(0, given.size())
            .filter(i -> given.get(i).isLost(given, lost))
            .boxed()
            .collect(Collectors.toCollection(ArrayList::new));
    for (Topology.Node copy : transferClient.copies(partition)) {
      if (copy.up()) {
        mendFrom(transferClient, copy, partition, versions, lacking);
        lacking.removeIf(i -> versions.get(i).item().body().length > 0);
      }
    }
    return new LostBodyCheck(
        versions, IdSet.of(lacking.stream().mapToLong(i -> given.get(i).item().id()).toArray()));
  }

  private static void mendFrom(
      TransferClient transferClient,
      Topology.Node copy,
      int partition,
      List<Version> versions,
      List<Integer> lacking) {
    for (List<Integer> some : Lists.partition(lacking, BODIES_AT_ONCE)) {
      List<Promise<StoreCalls.Fetched>> answers =
          some.stream()
              .map(versions::get)
              .map(it -> new StoreCalls.FetchBody(partition, it.item().id(), it.version()))
              .map(
                  request ->
                      transferClient.network().call(copy.member().address(), request, TIMEOUT_MS))
              .toList();
      boolean answered = false;
      for (int i = 0; i < some.size(); i++) {
        if (answers.get(i).doneWithin(TIMEOUT_MS) && answers.get(i).succeeded()) {
          answered = true;
          versions.set(some.get(i), mended(versions.get(some.get(i)), answers.get(i).await()));
        }
      }
      if (!answered) {
        return;
      }
    }
  }

  private static Version mended(Version version, StoreCalls.Fetched fetched) {
    Item item = version.item().withBody(fetched.body());
    return Body.checksum(fetched.body()) == version.checksum()
        ? new Version(item, version.version(), version.checksum())
        : version;
  }
}
