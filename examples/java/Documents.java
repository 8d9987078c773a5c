import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import winnow.client.WinnowClient;

/**
 * Publishes a document with an attachment, detaches it, and undoes that. Run it in the release's
 * folder: {@code java -cp 'lib/*' examples/java/Documents.java http://127.0.0.1:7400}
 */
public final class Documents {
  private static final long ROOT = 0;

  private Documents() {}

  /** The arguments are gateways' URLs. The token is in $WINNOW_TOKEN. */
  public static void main(String[] gateways) throws IOException {
    try (WinnowClient client =
        WinnowClient.connect(List.of(gateways), System.getenv("WINNOW_TOKEN"))) {
      long photo = client.attachments().write(new ByteArrayInputStream(new byte[10_000_000]));

      // The work runs again if another client changes the root meanwhile.
      long document =
          client
              .transact(
                  transaction -> {
                    long id = transaction.create(List.of(photo), ByteString.copyFromUtf8("Hello"));
                    transaction.link(ROOT, id);
                    return id;
                  })
              .value();
      System.out.println(client.explain(document).getSummary());

      // Nothing is ever deleted by hand. Inside the grace window, a new link is the undo.
      client.update(transaction -> transaction.unlink(ROOT, document));
      client.update(transaction -> transaction.link(ROOT, document));

      try (InputStream bytes = client.attachments().read(client.read(document).getRefs(0))) {
        System.out.println("Its attachment has " + bytes.readAllBytes().length + " bytes.");
      }
    }
  }
}
