package winnow.backup;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.model.message.Api;
import winnow.model.message.Safeguards;
import winnow.store.BulkCalls;

/** The fields of one line. */
final class JsonLine {
  static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Format.MAX_RECORD_BYTES).build())
          .build();

  private static final String BODIES_HOLD_IDS = "bodiesHoldIds";
  private static final String ORIGINAL_VERSION = "originalVersion";
  private static final String EXAMPLE = "{\"id\": \"7\", \"refs\": [\"8\"], \"data\": \"aGk=\"}";
  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final long line;
  private final JsonParser json;
  private final Map<String, Long> numbers = new LinkedHashMap<>();
  private long @Nullable [] refs;
  private byte @Nullable [] data;
  private boolean lost;
  private @Nullable String sweepLimit;

  private JsonLine(long line, JsonParser json) {
    this.line = line;
    this.json = json;
  }

  /** Null for a blank line. */
  static @Nullable Part parse(long line, byte[] bytes, int from, int to) {
    int mark = Math.min(to, from + BYTE_ORDER_MARK.length);
    int start =
        Arrays.equals(bytes, from, mark, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length) ? mark : from;
    try (JsonParser json = JSON.createParser(bytes, start, to - start)) {
      return json.nextToken() == null ? null : new JsonLine(line, json).read();
    } catch (IOException e) {
      String problem =
          e instanceof JsonProcessingException bad ? bad.getOriginalMessage() : e.toString();
      throw new Format.Flaw(
          line,
          "each line must be one JSON object in UTF-8, like %s (%s)"
              .formatted(EXAMPLE, Ascii.truncate(problem, 80, "...")));
    }
  }

  static void write(JsonGenerator json, Part part) throws IOException {
    json.writeStartObject();
    switch (part) {
      case Part.Start start -> writeStart(json, start);
      case Part.Stored(BulkCalls.Item item) -> {
        writeIdAndRefs(json, item.id(), item.refs());
        json.writeBinaryField("data", item.body());
        if (item.originalVersion() != 0) {
          json.writeStringField(ORIGINAL_VERSION, Long.toString(item.originalVersion()));
        }
      }
      case Part.Lost lost -> {
        writeIdAndRefs(json, lost.id(), lost.refs());
        json.writeBooleanField("lost", true);
      }
      case Part.Gone gone -> {
        json.writeStringField("reclaimed", Long.toString(gone.first()));
        json.writeNumberField("count", gone.count());
      }
      case Part.Later later -> {
        json.writeStringField("later", Long.toString(later.tid()));
        json.writeStringField("nextId", Long.toString(later.nextId()));
      }
      case Part.BodiesHoldIds _ -> json.writeBooleanField(BODIES_HOLD_IDS, true);
      case Part.StartWithSettings(Part.Start start, Safeguards safeguards) -> {
        writeStart(json, start);
        json.writeStringField("graceMs", Long.toString(safeguards.graceMs()));
        json.writeStringField("sweepLimit", safeguards.sweepLimit());
      }
      case Part.End end -> json.writeStringField("objects", Long.toString(end.objects()));
      case Part.EndWithDigest end -> {
        json.writeStringField("objects", Long.toString(end.objects()));
        json.writeStringField("digest", HexFormat.of().toHexDigits(end.sum()));
      }
    }
    json.writeEndObject();
  }

  private static void writeStart(JsonGenerator json, Part.Start start) throws IOException {
    json.writeNumberField("export", Format.VERSION);
    json.writeStringField("tid", Long.toString(start.tid()));
    json.writeStringField("nextId", Long.toString(start.nextId()));
  }

  private static void writeIdAndRefs(JsonGenerator json, long id, long[] refs) throws IOException {
    json.writeStringField("id", Long.toString(id));
    json.writeArrayFieldStart("refs");
    for (long ref : refs) {
      json.writeString(Long.toString(ref));
    }
    json.writeEndArray();
  }

  private Part read() throws IOException {
    if (!json.isExpectedStartObjectToken()) {
      throw flaw("each line must be one JSON object, like " + EXAMPLE);
    }
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      if (json.nextToken() != JsonToken.VALUE_NULL) {
        readField(name);
      }
    }
    if (json.nextToken() != null) {
      throw flaw("more follows the object; put one on each line, and end lines with LF or CRLF");
    }
    Part part = toPart();
    if (!numbers.isEmpty()
        || (sweepLimit != null && !(part instanceof Part.StartWithSettings))
        || (part.object().isEmpty() && (refs != null || data != null || lost))) {
      throw flaw("fields of different kinds of line are mixed; an object is like " + EXAMPLE);
    }
    return part;
  }

  private void readField(String name) throws IOException {
    boolean repeated;
    switch (name) {
      case "refs" -> {
        repeated = refs != null;
        refs = references();
      }
      case "data" -> {
        repeated = data != null;
        data = base64();
      }
      case "id", "version", "export", "tid", "later", "nextId", "reclaimed", "count", "objects" ->
          repeated = numbers.put(name, number(name)) != null;
      case "lost" -> {
        repeated = lost;
        lost = true;
        requireTrue(name);
      }
      case BODIES_HOLD_IDS -> {
        repeated = numbers.put(name, 1L) != null;
        requireTrue(name);
      }
      case "graceMs", ORIGINAL_VERSION -> repeated = numbers.put(name, number(name)) != null;
      case "sweepLimit" -> {
        repeated = sweepLimit != null;
        sweepLimit = json.getText();
      }
      case "digest" -> repeated = numbers.put(name, digest()) != null;
      default -> throw flaw("unknown field " + quote(name) + "; an object is like " + EXAMPLE);
    }
    if (repeated) {
      throw flaw("the field " + quote(name) + " comes twice");
    }
  }

  private void requireTrue(String name) {
    if (!json.hasToken(JsonToken.VALUE_TRUE)) {
      throw flaw(quote(name) + " must be true, or be left out");
    }
  }

  private Part toPart() {
    if (numbers.remove(BODIES_HOLD_IDS) != null) {
      return new Part.BodiesHoldIds();
    }
    if (numbers.containsKey("export")) {
      Format.requireKnown(take("export"), line);
      var start = new Part.Start(take("tid"), take("nextId"));
      return sweepLimit == null
          ? start
          : new Part.StartWithSettings(start, new Safeguards(take("graceMs"), sweepLimit));
    }
    if (numbers.containsKey("later")) {
      return new Part.Later(take("later"), take("nextId"));
    }
    if (numbers.containsKey("reclaimed")) {
      return new Part.Gone(take("reclaimed"), take("count"));
    }
    if (numbers.containsKey("objects")) {
      return numbers.containsKey("digest")
          ? new Part.EndWithDigest(take("objects"), take("digest"))
          : new Part.End(take("objects"));
    }
    numbers.remove("version");
    long id = take("id");
    long original = numbers.containsKey(ORIGINAL_VERSION) ? take(ORIGINAL_VERSION) : 0;
    long[] references = refs == null ? new long[0] : refs;
    if (lost && data != null) {
      throw flaw("an object whose body is lost has no \"data\"");
    }
    return lost
        ? new Part.Lost(id, references)
        : new Part.Stored(
            new BulkCalls.Item(id, references, data == null ? new byte[0] : data, original));
  }

  private long take(String name) {
    Long value = numbers.remove(name);
    if (value == null) {
      throw flaw("the field " + quote(name) + " is missing");
    }
    return value;
  }

  private long[] references() throws IOException {
    if (!json.isExpectedStartArrayToken()) {
      throw flaw("\"refs\" must be a list of ids, not " + quote(json.getText()));
    }
    LongArrayList ids = new LongArrayList();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      if (ids.size() == Api.MAX_REFS) {
        throw flaw("an object may have at most " + Api.MAX_REFS + " references");
      }
      ids.add(number("refs"));
    }
    return ids.toLongArray();
  }

  private byte[] base64() throws IOException {
    try {
      if (json.hasToken(JsonToken.VALUE_STRING)) {
        String text = json.getText().replace("\r", "").replace("\n", "");
        return Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
      }
    } catch (IllegalArgumentException e) {
      // Refused below, like any other value.
    }
    throw flaw("\"data\" must be the body in base64, not " + quote(json.getText()));
  }

  private long digest() throws IOException {
    if (!json.getText().matches("[0-9a-f]{16}")) {
      throw flaw("\"digest\" must be 16 hexadecimal digits, not " + quote(json.getText()));
    }
    return HexFormat.fromHexDigitsToLong(json.getText());
  }

  private long number(String name) throws IOException {
    Long value = Longs.tryParse(json.getText());
    if (value == null || value < 0) {
      throw flaw(
          quote(name) + " takes whole numbers from 0 up, in digits, not " + quote(json.getText()));
    }
    return value;
  }

  private Format.Flaw flaw(String problem) {
    return new Format.Flaw(line, problem);
  }

  private static String quote(String text) {
    return '"' + Ascii.truncate(text, 40, "...") + '"';
  }
}
