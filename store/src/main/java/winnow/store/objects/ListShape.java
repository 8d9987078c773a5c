package winnow.store.objects;

import winnow.store.objects.OldList.Change;

/**
 * What an edit must know of one version's references if it only appends to them.
 *
 * @param editRows the number of the object's {@link EditRows}
 * @param changesApart how many ids those name. An empty one counts one
 */
record ListShape(long version, int width, int editRows, int changesApart) {
  static ListShape whole(long version, int width) {
    return new ListShape(version, width, 0, 0);
  }

  /** With one more of the object's {@link EditRows}. */
  ListShape edited(long newVersion, int newWidth, Change change) {
    return new ListShape(
        newVersion, newWidth, editRows + 1, changesApart + Math.max(1, change.size()));
  }
}
