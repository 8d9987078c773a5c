package winnow.backup.folder;

import java.util.stream.Collectors;
import winnow.backup.storage.Storage;

/** Format 1 numbered its files with the digits of the writer's locale, such as Arabic ones. */
final class LocalDigits {
  private LocalDigits() {}

  /** The name that a stretch's file has in this folder. If it is missing, the one that is given. */
  static String find(Storage storage, String name) {
    int slash = name.indexOf('/');
    if (slash < 0 || storage.size(name).isPresent()) {
      return name;
    }
    return storage.list("").keySet().stream()
        .filter(entry -> withZero('0', entry).equals(name.substring(0, slash)))
        .map(entry -> entry + withZero(zeroOf(entry.charAt(0)), name.substring(slash)))
        .filter(local -> storage.size(local).isPresent())
        .findFirst()
        .orElse(name);
  }

  private static int zeroOf(char digit) {
    return digit - Character.digit(digit, 10);
  }

  private static String withZero(int zero, String text) {
    return text.chars()
        .map(c -> Character.isDigit(c) ? zero + Character.digit(c, 10) : c)
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
