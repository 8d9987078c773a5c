package winnow.cli.page;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import winnow.cli.SharedCluster;
import winnow.client.WinnowClient;
import winnow.client.WinnowException;
import winnow.v1.Failure;

/** Finding who deleted a folder, taking that back and shutting them out. */
class AuthorPageTest extends OperatorsPage {
  private static final String NOTE = "<img src=x> \033[2J tidy";

  @Test
  void aSmallDetachIsFoundByItsTokenParentOrOrphanAndUndone() throws IOException {
    String token = winnow("token", "add", "intern", "--role", "application").strip();
    long parent = folder(0, 1);
    long small = folder(parent, 2);
    try (WinnowClient intern = WinnowClient.connect(cluster.access().gateways(), token)) {
      SharedCluster.await("the token works", () -> !isRefused(intern));
      long commit =
          intern.update(
              transaction -> {
                transaction.setMetadata(ByteString.copyFromUtf8(NOTE));
                transaction.unlink(parent, small);
              });
      for (int i = 0; i < 11; i++) {
        detach(0, folder(0, 3));
      }
      page.awaitText("trash-total", "35 objects");
      assertThat(page.textOf("trash")).doesNotContain("intern");

      for (var field :
          Map.of("by", "intern", "from", "" + parent, "holding", "" + small).entrySet()) {
        page.click("#search [type=reset]");
        page.awaitText("trash-total", "35 objects");
        page.type(field.getKey(), field.getValue());
        page.awaitText("trash-total", "Found: 2 objects");
        assertThat(page.textsOf("#trash bdi")).containsExactly("intern", NOTE);
      }
      String escaped = "<img src=x> \\u001b[2J tidy";
      assertThat(winnow("log", "--detaches", "--by", "intern")).contains("" + commit, escaped);
      assertThat(winnow("preview", "--parent", "" + parent))
          .contains("intern", escaped)
          .doesNotContain("operator");
      assertThat(winnow("explain", "" + small)).contains("token intern", escaped);

      page.type("object", "" + small);
      page.awaitText("culprit", "came from intern");
      page.photograph("author");
      page.click("#rescues [name=undo]");
      confirm("The commit is undone");
      page.click("#close");
      winnow("token", "revoke", "intern");
      SharedCluster.await("the token is refused", () -> isRefused(intern));
      assertThat(winnow("log", "--by", "operator"))
          .contains("undo of commit " + commit, "revoked the token 'intern'");
    }
    assertSorting();
  }

  private void assertSorting() {
    long file =
        client.transact(it -> it.create(List.of(), ByteString.copyFrom(new byte[1 << 20]))).value();
    detach(0, folder(0, 5));
    detach(0, folder(0, 4));
    page.click("#search [type=reset]");
    awaitObjects("5", "4", "3");
    page.click("#sort [value=bytes]");
    awaitObjects("1", "5", "4");
    page.click("#sort [value=time]");
    awaitObjects("4", "5", "1");
    page.awaitText("bodies", "1.0 MiB in the trash");
    assertThat(winnow("preview", "--commits", "1")).containsPattern(file + " +1 +1.0 MiB");
  }

  private void awaitObjects(String... counts) {
    SharedCluster.await(
        "the first rows have " + List.of(counts),
        () ->
            Collections.indexOfSubList(page.textsOf("#trash td:first-child"), List.of(counts))
                == 0);
  }

  private static boolean isRefused(WinnowClient holder) {
    try {
      holder.status();
      return false;
    } catch (WinnowException e) {
      return e.error() == Failure.Error.UNAUTHENTICATED;
    }
  }

  private String winnow(String... words) {
    var output =
        SharedCluster.command(
            Stream.concat(Stream.of(words), Stream.of("--dir", cluster.local().dir())).toArray());
    assertThat(output.exitCode()).as(output.err()).isZero();
    return output.out();
  }
}
