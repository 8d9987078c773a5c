package winnow.backup;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import winnow.backup.folder.BackupFiles;
import winnow.backup.storage.BadFile;
import winnow.backup.storage.FolderStorage;
import winnow.backup.storage.Storage;

/** A folder that refuses chosen writes, and notes which files are read whole. */
public final class FailingStorage implements Storage {
  public final List<String> readWhole = new CopyOnWriteArrayList<>();

  private final Storage folder;
  private volatile Predicate<String> refused = _ -> false;

  public volatile Predicate<String> undeletable = _ -> false;

  public FailingStorage(Path path) {
    folder = new FolderStorage(path);
  }

  public BackupFiles files() {
    return new BackupFiles(this, Optional.empty());
  }

  public void refuseWrites(Predicate<String> names) {
    refused = names;
  }

  @Override
  public boolean create(String name, byte[] bytes) {
    if (refused.test(name)) {
      throw new BadFile(this, name, "cannot be used: No space left on device");
    }
    return folder.create(name, bytes);
  }

  @Override
  public byte[] read(String name) {
    readWhole.add(name);
    return folder.read(name);
  }

  @Override
  public byte[] read(String name, long offset, int length) {
    return folder.read(name, offset, length);
  }

  @Override
  public OptionalLong size(String name) {
    return folder.size(name);
  }

  @Override
  public SortedMap<String, Long> list(String name) {
    return folder.list(name);
  }

  @Override
  public void deleteFiles(String name, Predicate<String> chosen) {
    folder.deleteFiles(name, chosen);
  }

  @Override
  public void deleteFolder(String name) {
    if (undeletable.test(name)) {
      throw new BadFile(this, name, "cannot be used: Operation not permitted");
    }
    folder.deleteFolder(name);
  }

  @Override
  public void dropFromCache(String name) {
    folder.dropFromCache(name);
  }

  @Override
  public boolean isRemote() {
    return folder.isRemote();
  }

  @Override
  public String describe(String name) {
    return folder.describe(name);
  }

  @Override
  public String identity() {
    return folder.identity();
  }

  @Override
  public void requireTrusted() {
    folder.requireTrusted();
  }

  @Override
  public Writer openForWriting() {
    return folder.openForWriting();
  }
}
