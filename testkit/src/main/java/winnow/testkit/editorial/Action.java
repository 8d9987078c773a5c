package winnow.testkit.editorial;

/** What an editor sets out to do. A cut, an undo and a race each take a second commit later. */
enum Action {
  EDIT,
  /** Only while documents are missing, so that creation matches garbage; otherwise an edit. */
  CREATE,
  MOVE,
  DETACH,
  /** Detach, and paste elsewhere within a second. */
  CUT,
  /** Detach, and put back inside the window. */
  UNDO,
  /** Detach, and link again just when the collector comes for it. */
  RACE
}
