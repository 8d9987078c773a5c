package winnow.server.api.encoding;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import winnow.model.message.Api;
import winnow.server.api.Rejection;
import winnow.v1.AuditRequest;

/**
 * Reads a request in protobuf's JSON mapping, strictly and in one pass. Protobuf's own reader
 * builds a tree of the whole text first, and lets the last of two equal keys win.
 */
public final class JsonReader {
  private static final long MAX_NUMBERS = Api.MAX_COMMIT_BYTES / Long.BYTES;
  private static final int MAX_STRING_CHARS = Math.toIntExact(Api.MAX_COMMIT_BYTES * 4 / 3 + 4);
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(MAX_STRING_CHARS).build())
          .build();

  private final JsonParser parser;
  private int messages;
  private long numbers;

  private JsonReader(JsonParser parser) {
    this.parser = parser;
  }

  public static Message read(byte[] text, Message prototype) {
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() == null) {
        // Programs written for 0.2.0 ask for an audit with no body.
        if (prototype.getDescriptorForType().getFields().isEmpty()
            || prototype instanceof AuditRequest) {
          return prototype;
        }
        throw Rejection.invalid(
            "the body is empty; send a JSON object with "
                + fieldNames(prototype.getDescriptorForType()));
      }
      Message request = new JsonReader(parser).message(prototype.newBuilderForType());
      if (parser.nextToken() != null) {
        throw Rejection.invalid("malformed JSON: more follows the request's closing brace");
      }
      return request;
    } catch (StreamConstraintsException e) {
      throw Rejection.tooLarge(
          "a name or value is too long; a commit may hold %d MiB"
              .formatted(Api.MAX_COMMIT_BYTES >> 20));
    } catch (JsonProcessingException e) {
      JsonLocation at = e.getLocation();
      String where =
          at == null ? "" : " at line " + at.getLineNr() + ", column " + at.getColumnNr();
      String cause = e.getOriginalMessage().replaceFirst("(?s)(: enable `| \\(start marker).*", "");
      throw Rejection.invalid("malformed JSON" + where + ": " + cause);
    } catch (IOException e) {
      throw Rejection.invalid("the body is not JSON text: " + e.getMessage());
    }
  }

  private Message message(Message.Builder message) throws IOException {
    expect(JsonToken.START_OBJECT, "a JSON object");
    Descriptor type = message.getDescriptorForType();
    long given = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      FieldDescriptor field = field(type, name);
      if ((given & (1L << field.getIndex())) != 0) {
        throw Rejection.invalid("the field " + place() + " is given twice");
      }
      given |= 1L << field.getIndex();
      if (parser.nextToken() == JsonToken.VALUE_NULL) {
        continue;
      }
      if (field.isRepeated()) {
        list(message, field);
      } else {
        message.setField(field, value(message, field));
      }
    }
    return message.build();
  }

  private void list(Message.Builder message, FieldDescriptor field) throws IOException {
    expect(JsonToken.START_ARRAY, "a list");
    boolean ofMessages = field.getType() == FieldDescriptor.Type.MESSAGE;
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      if (ofMessages && ++messages > Encoding.MAX_MESSAGES) {
        throw Encoding.tooManyMessages();
      }
      if (!ofMessages && ++numbers > MAX_NUMBERS) {
        throw Rejection.tooLarge("a request may list at most %,d ids".formatted(MAX_NUMBERS));
      }
      message.addRepeatedField(field, value(message, field));
    }
  }

  private Object value(Message.Builder parent, FieldDescriptor field) throws IOException {
    return switch (field.getJavaType()) {
      case LONG -> Long.valueOf(number(Long.MAX_VALUE));
      case INT -> Integer.valueOf((int) number(0xFFFF_FFFFL));
      case BOOLEAN -> truth();
      case STRING -> text();
      case BYTE_STRING -> bytes();
      case MESSAGE -> message(parent.newBuilderForField(field));
      default -> throw new IllegalStateException("no request has a field like " + field);
    };
  }

  private long number(long max) throws IOException {
    JsonToken token = parser.currentToken();
    if ((token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT)
        && parser.getTextLength() > 0) {
      char[] digits = parser.getTextCharacters();
      int at = parser.getTextOffset();
      int end = at + parser.getTextLength();
      long number = 0;
      for (; at < end; at++) {
        int digit = digits[at] - '0';
        if (digit < 0 || digit > 9 || number > (max - digit) / 10) {
          break;
        }
        number = number * 10 + digit;
      }
      if (at == end) {
        return number;
      }
    }
    throw mismatch("a decimal number from 0 to " + max);
  }

  private Boolean truth() throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw mismatch("true or false");
    }
    return parser.getBooleanValue();
  }

  private String text() throws IOException {
    expect(JsonToken.VALUE_STRING, "a string");
    String text = parser.getText();
    // Half a surrogate pair has no UTF-8 form, so two such request ids could collide.
    if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
      throw mismatch("valid Unicode");
    }
    return text;
  }

  private ByteString bytes() throws IOException {
    expect(JsonToken.VALUE_STRING, "a base64 string");
    String text = parser.getText();
    boolean urlSafe = text.indexOf('-') >= 0 || text.indexOf('_') >= 0;
    try {
      return UnsafeByteOperations.unsafeWrap(
          (urlSafe ? Base64.getUrlDecoder() : Base64.getDecoder()).decode(text));
    } catch (IllegalArgumentException e) {
      throw mismatch("base64");
    }
  }

  private FieldDescriptor field(Descriptor type, String name) {
    for (FieldDescriptor field : type.getFields()) {
      if (field.getJsonName().equals(name) || field.getName().equals(name)) {
        return field;
      }
    }
    throw Rejection.invalid("unknown field " + place() + "; expected " + fieldNames(type));
  }

  private void expect(JsonToken token, String wanted) throws IOException {
    if (parser.currentToken() != token) {
      throw mismatch(wanted);
    }
  }

  private Rejection mismatch(String wanted) throws IOException {
    return Rejection.invalid(
        place() + " must be " + wanted + ", not " + Rejection.quote(parser.getText()));
  }

  private String place() {
    String pointer = parser.getParsingContext().pathAsPointer().toString();
    return pointer.isEmpty() ? "the body" : Rejection.quote(pointer.substring(1));
  }

  private static String fieldNames(Descriptor type) {
    List<String> names = type.getFields().stream().map(FieldDescriptor::getJsonName).toList();
    return names.isEmpty() ? "no fields" : String.join(", ", names);
  }
}
