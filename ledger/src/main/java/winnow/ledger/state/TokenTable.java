package winnow.ledger.state;

import com.google.common.primitives.Longs;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import winnow.model.Access;
import winnow.model.Token;
import winnow.model.codec.Codec;
import winnow.model.log.LedgerRecord;
import winnow.model.message.TokenCalls;
import winnow.model.message.TokenCalls.Entry;
import winnow.runtime.KeyValueReader;
import winnow.runtime.KeyValues;
import winnow.runtime.Keys;

/**
 * The named tokens, each in a row of its own. A revoked one stays, so that it cannot be added
 * again, until its name or its room is needed.
 */
public final class TokenTable {
  private static final char ROWS = 'T';
  private static final byte[] SUSPENSION = Keys.of(ROWS, 0);
  private static final Codec<Entry> ENTRY = Codec.of(Entry.class);
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._@:/-]*");
  private static final Pattern SHA256 = Pattern.compile("[0-9a-f]{64}");
  private static final int MOST = 20_000;
  private static final int ENTRIES_AN_ANSWER = 1_000;

  private final Map<String, Entry> byName = new HashMap<>();
  private final Map<String, Entry> byHash = new HashMap<>();
  private final NavigableMap<Long, Entry> byChange = new TreeMap<>();
  private final NavigableSet<Long> revocations = new TreeSet<>();

  /** Those that have an expiry, and have not been revoked for it or otherwise. */
  private final NavigableSet<Token> expiring =
      new TreeSet<>(Comparator.comparingLong(Token::expiresAtMs).thenComparing(Token::name));

  /** The keys of the rows that have come or gone since the last save. */
  private final Set<Long> unsaved = new TreeSet<>();

  private long checksum;
  private long suspendedBelow;
  private long savedSuspension;

  TokenTable(KeyValueReader table) {
    try (KeyValueReader.Scan scan = table.scan(Keys.of(ROWS, 1), Keys.after(ROWS))) {
      while (scan.next()) {
        put(ENTRY.decodeVersioned(scan.value(), "a token"));
      }
    }
    unsaved.clear();
    byte[] suspension = table.get(SUSPENSION);
    savedSuspension = suspension == null ? 0 : Longs.fromByteArray(suspension);
    suspendedBelow = savedSuspension;
  }

  /** Whether it is there, just so, and neither revoked nor suspended. */
  public boolean has(Token token) {
    return unrevoked(token).filter(it -> !it.isSuspendedBy(suspendedBelow)).isPresent();
  }

  /** Whether a token that has not expired is suspended. */
  public boolean hasSuspended(long wallMs) {
    return byChange.headMap(suspendedBelow).values().stream()
        .anyMatch(it -> !it.isRevoked() && !it.token().hasExpiredAt(wallMs));
  }

  public boolean someWillExpire() {
    return !expiring.isEmpty();
  }

  /** The tokens whose time is up, and whose expiry has not been logged. */
  public List<Token> dueAt(long wallMs) {
    return expiring.stream().takeWhile(token -> token.hasExpiredAt(wallMs)).toList();
  }

  private Optional<Entry> unrevoked(Token token) {
    return named(token.name()).filter(it -> !it.isRevoked() && it.token().equals(token));
  }

  /** For a ledger that may have lost orders after this TID. With no tokens, it needs no record. */
  public Optional<LedgerRecord> suspensionThrough(long tid) {
    return byName.isEmpty()
        ? Optional.empty()
        : Optional.of(new LedgerRecord.SuspendTokens(tid + 1));
  }

  public Optional<Entry> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  public Optional<String> objectionTo(Token token, long wallMs) {
    String name = token.name();
    Entry same = byHash.get(token.sha256());
    if (name.length() > Token.MAX_NAME_CHARS || !NAME.matcher(name).matches()) {
      return Optional.of(
          "a token's name has 1 to 64 letters, digits and signs of ._@:/- and begins with no sign");
    }
    if (Access.SHARED.stream().anyMatch(access -> access.word().equalsIgnoreCase(name))) {
      return Optional.of("'" + name + "' is the name of a token in the cluster's secret");
    }
    if (!SHA256.matcher(token.sha256()).matches()) {
      return Optional.of("a token's sha256 has 64 hex digits, in lower case");
    }
    if (token.hasExpiredAt(wallMs)) {
      return Optional.of("the token '" + name + "' would have expired already");
    }
    if (unrevoked(token).isPresent()) {
      return Optional.empty();
    }
    if (named(name).filter(it -> !it.isRevoked()).isPresent()) {
      return Optional.of("there is a token '" + name + "'; revoke it first, or take another name");
    }
    if (same != null) {
      return Optional.of(
          "this token has been added before, as '" + same.token().name() + "'; make a new one");
    }
    return byName.size() - revocations.size() >= MOST && !byName.containsKey(name)
        ? Optional.of("there are " + MOST + " tokens already; revoke some first")
        : Optional.empty();
  }

  public TokenCalls.Changes changesAfter(long tid, long wallMs) {
    List<Entry> entries =
        byChange.tailMap(tid, false).values().stream().limit(ENTRIES_AN_ANSWER).toList();
    boolean more = !entries.isEmpty() && entries.getLast().changedAt() < byChange.lastKey();
    return new TokenCalls.Changes(entries, more, checksum, wallMs, suspendedBelow);
  }

  void add(long tid, Token token) {
    named(token.name()).ifPresent(this::remove);
    if (byName.size() >= MOST && !revocations.isEmpty()) {
      remove(Objects.requireNonNull(byChange.get(revocations.first())));
    }
    put(new Entry(token, tid, 0));
  }

  void revoke(long tid, String name) {
    named(name)
        .ifPresent(
            old -> {
              remove(old);
              put(new Entry(old.token(), old.addedAt(), tid));
            });
  }

  void suspend(long below) {
    suspendedBelow = Math.max(suspendedBelow, below);
  }

  void save(Consumer<KeyValues.Change> rows) {
    if (savedSuspension != suspendedBelow) {
      rows.accept(new KeyValues.Change(SUSPENSION, Longs.toByteArray(suspendedBelow)));
      savedSuspension = suspendedBelow;
    }
    for (long tid : unsaved) {
      Entry entry = byChange.get(tid);
      rows.accept(
          new KeyValues.Change(
              Keys.of(ROWS, tid), entry == null ? null : ENTRY.encodeVersioned(entry)));
    }
    unsaved.clear();
  }

  private void put(Entry entry) {
    byName.put(entry.token().name(), entry);
    byHash.put(entry.token().sha256(), entry);
    byChange.put(entry.changedAt(), entry);
    if (entry.isRevoked()) {
      revocations.add(entry.changedAt());
    } else if (entry.token().expiresAtMs() != 0) {
      expiring.add(entry.token());
    }
    unsaved.add(entry.changedAt());
    checksum += entry.checksum();
  }

  private void remove(Entry entry) {
    byName.remove(entry.token().name());
    byHash.remove(entry.token().sha256());
    byChange.remove(entry.changedAt());
    revocations.remove(entry.changedAt());
    expiring.remove(entry.token());
    unsaved.add(entry.changedAt());
    checksum -= entry.checksum();
  }
}
