package winnow.testkit.graph;

/** What a {@link Forest}'s objects refer to. */
public enum Shape {
  /** Only their children. */
  TREE,
  /** Their children and their parent, which makes the whole forest one component. */
  PARENTS,
  /** Their children and their parent, and one in ten a live object outside the forest. */
  SUBTREE,
  /**
   * The real shape. Folders hold documents whose parent pointers stay inside them, so each is a
   * component. Each shows a picture that a live page has too, and one object in ten refers to some
   * other live object.
   */
  DOCUMENTS,
  /**
   * The neighbours of those: like {@link #PARENTS}, with pages, their revisions and the pictures.
   */
  PAGES,
  /** Their children, and each leaf the leaves to its left and right, across branches. */
  BTREE,
  /** Their children and one hub outside the forest. */
  HUB,
  /** Their children and the forest's top: a folder whose children sit in buckets and point back. */
  FOLDER,
  /** Their children, and each branch the next, in a ring. */
  RING,
  /** The next object, so that the forest is as deep as it is large. */
  CHAIN,
  /** The same place in the next branch: a chain that leaves its block of ids at every link. */
  SCATTERED_CHAIN;

  boolean showsPicture(long number) {
    return this == DOCUMENTS && Documents.showsPicture(number);
  }

  boolean isChain() {
    return this == CHAIN || this == SCATTERED_CHAIN;
  }
}
