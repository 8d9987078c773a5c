package winnow.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;

/** Says what users other than this one and the administrator may do with a file or folder. */
final class Strangers {
  static final int READ = 4;
  static final int WRITE = 2;
  static final int ENTER = 1;

  private static final int ALL_RIGHTS = 7;

  // Linux stores an ACL as a version, and then a kind, rights and an id for each entry.
  private static final String ACL = "system.posix_acl_access";
  private static final int ENTRY_BYTES = 8;
  private static final short NAMED_USER = 2;
  private static final short OWN_GROUP = 4;
  private static final short NAMED_GROUP = 8;

  private Strangers() {}

  static boolean include(Object uid) throws IOException {
    return !isAdministrator(uid) && !uid.equals(ownerOf(Path.of("/proc/self")));
  }

  /** The rights that its mode and its ACL give to any of them. Its owner must be none of them. */
  static int rightsTo(Path path) throws IOException {
    int mode = (Integer) Files.getAttribute(path, "unix:mode");
    // With an ACL, the group's bits are the most that any entry may give.
    int group = (mode >> 3) & ALL_RIGHTS;
    return (mode & ALL_RIGHTS) | (group == 0 ? 0 : group & throughGroupOrAcl(path));
  }

  private static int throughGroupOrAcl(Path path) throws IOException {
    boolean strangeGroup = !trustsGroup(path);
    ByteBuffer acl = ByteBuffer.wrap(Libc.attribute(path, ACL)).order(ByteOrder.LITTLE_ENDIAN);
    int rights = acl.limit() == 0 && strangeGroup ? ALL_RIGHTS : 0;
    for (int at = Integer.BYTES; at < acl.limit(); at += ENTRY_BYTES) {
      boolean strange =
          switch (acl.getShort(at)) {
            case NAMED_USER -> include(acl.getInt(at + Integer.BYTES));
            case OWN_GROUP -> strangeGroup;
            case NAMED_GROUP -> !isVolume(path);
            default -> false;
          };
      rights |= strange ? acl.getShort(at + Short.BYTES) : 0;
    }
    return rights;
  }

  /** Many systems give each user a group. */
  private static boolean trustsGroup(Path path) throws IOException {
    PosixFileAttributes file = Files.readAttributes(path, PosixFileAttributes.class);
    String group = file.group().getName();
    return group.equals(file.owner().getName())
        || group.equals(Files.getOwner(Path.of("/proc/self")).getName())
        || isVolume(path);
  }

  /** Administrators hand out volumes through groups. */
  private static boolean isVolume(Path path) throws IOException {
    return Folders.isFolder(path) && isAdministrator(ownerOf(path));
  }

  /** In a user namespace, root's files show under another number. */
  private static boolean isAdministrator(Object uid) throws IOException {
    return uid.equals(0) || uid.equals(ownerOf(Path.of("/")));
  }

  private static Object ownerOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:uid");
  }
}
