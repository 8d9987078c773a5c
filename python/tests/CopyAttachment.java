import java.util.List;
import winnow.client.WinnowClient;

/** Copies an attachment with the Java client, and prints the copy's id. */
final class CopyAttachment {
  public static void main(String[] words) throws Exception {
    try (WinnowClient client = WinnowClient.connect(List.of(words[0]), words[1])) {
      long original = Long.parseLong(words[2]);
      long copy = client.attachments().write(client.attachments().read(original));
      client.update(transaction -> transaction.link(0, copy));
      System.out.println(copy);
    }
  }
}
