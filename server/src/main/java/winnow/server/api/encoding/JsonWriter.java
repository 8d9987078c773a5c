package winnow.server.api.encoding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.util.ByteBufferBackedOutputStream;
import com.google.common.io.CountingOutputStream;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;

/**
 * Writes a reply in protobuf's JSON mapping. Zero and empty fields are written too, so that the
 * root has an id and a clean audit has its zeros; only unset {@code optional} fields are left out.
 */
public final class JsonWriter {
  private static final JsonFactory JSON = new JsonFactory();

  /** Up to here a body goes through the JDK's encoder, which is faster but makes two copies. */
  private static final int COPIED_BYTES = 1 << 20;

  private JsonWriter() {}

  /** The message as UTF-8 text on one line. */
  public static byte[] write(Message message) {
    ByteArrayBuilder text = new ByteArrayBuilder();
    write(message, text);
    return text.toByteArray();
  }

  /** The same, with no second copy, for a message whose {@link #length} is known. */
  static byte[] write(Message message, int length) {
    byte[] text = new byte[length];
    write(message, new ByteBufferBackedOutputStream(ByteBuffer.wrap(text)));
    return text;
  }

  static long length(Message message) {
    CountingOutputStream counted = new CountingOutputStream(OutputStream.nullOutputStream());
    write(message, counted);
    return counted.getCount();
  }

  /** It closes the stream. */
  static void write(Message message, OutputStream out) {
    try (JsonGenerator json = JSON.createGenerator(out)) {
      value(json, message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void fields(JsonGenerator json, Message message) throws IOException {
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      if (field.hasPresence() && !message.hasField(field)) {
        continue;
      }
      json.writeFieldName(field.getJsonName());
      if (field.isMapField()) {
        map(json, field, (List<?>) message.getField(field));
      } else {
        value(json, message.getField(field));
      }
    }
  }

  private static void map(JsonGenerator json, FieldDescriptor field, List<?> entries)
      throws IOException {
    List<FieldDescriptor> keyAndValue = field.getMessageType().getFields();
    json.writeStartObject();
    for (Object entry : entries) {
      json.writeFieldName(((Message) entry).getField(keyAndValue.getFirst()).toString());
      value(json, ((Message) entry).getField(keyAndValue.getLast()));
    }
    json.writeEndObject();
  }

  private static void value(JsonGenerator json, Object value) throws IOException {
    switch (value) {
      case Long number -> json.writeString(number.toString());
      case Integer number -> json.writeNumber(Integer.toUnsignedLong(number));
      case Boolean flag -> json.writeBoolean(flag);
      case String text -> json.writeString(text);
      case EnumValueDescriptor constant -> json.writeString(constant.getName());
      case ByteString bytes when bytes.size() > COPIED_BYTES ->
          json.writeBinary(bytes.newInput(), bytes.size());
      case ByteString bytes -> {
        byte[] base64 = Base64.getEncoder().encode(bytes.toByteArray());
        json.writeRawUTF8String(base64, 0, base64.length);
      }
      case Message message -> {
        json.writeStartObject();
        fields(json, message);
        json.writeEndObject();
      }
      case List<?> list -> {
        json.writeStartArray();
        for (Object element : list) {
          value(json, element);
        }
        json.writeEndArray();
      }
      default -> throw new IllegalStateException("no reply has a " + value.getClass());
    }
  }
}
