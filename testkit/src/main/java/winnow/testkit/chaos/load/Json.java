package winnow.testkit.chaos.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/** The JSON mapping as the manual gives it. It shares no code with the gateway's. */
final class Json {
  static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
              .build());

  private Json() {}

  static byte[] write(Message message) {
    try {
      return MAPPER.writeValueAsBytes(plain(message));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static Message read(byte[] json, Message prototype) throws IOException {
    return read(MAPPER.readTree(json), prototype.newBuilderForType());
  }

  static Message read(JsonNode json, Message.Builder message) {
    checkArgument(json.isObject(), "not an object");
    for (FieldDescriptor field : message.getDescriptorForType().getFields()) {
      JsonNode value = json.get(field.getJsonName());
      if (value != null && field.isRepeated()) {
        checkArgument(value.isArray(), "%s is not a list", field);
        value.forEach(each -> message.addRepeatedField(field, typed(each, field, message)));
      } else if (value != null) {
        message.setField(field, typed(value, field, message));
      }
    }
    return message.build();
  }

  private static Object plain(Object value) {
    return switch (value) {
      case Message message ->
          message.getAllFields().entrySet().stream()
              .collect(
                  Collectors.toMap(
                      field -> field.getKey().getJsonName(), field -> plain(field.getValue())));
      case List<?> list -> list.stream().map(Json::plain).toList();
      case Long number -> number.toString();
      case ByteString bytes -> bytes.toByteArray();
      default -> value;
    };
  }

  private static Object typed(JsonNode json, FieldDescriptor field, Message.Builder parent) {
    return switch (field.getJavaType()) {
      case MESSAGE -> read(json, parent.newBuilderForField(field));
      case LONG -> Long.parseLong(text(json, field));
      case BYTE_STRING -> ByteString.copyFrom(Base64.getDecoder().decode(text(json, field)));
      case STRING -> text(json, field);
      case ENUM -> {
        var constant = field.getEnumType().findValueByName(text(json, field));
        checkArgument(constant != null, "%s cannot be %s", field, json);
        yield Objects.requireNonNull(constant);
      }
      case INT -> json.intValue();
      case BOOLEAN -> json.booleanValue();
      case FLOAT, DOUBLE -> throw new IllegalArgumentException("the API has no fractions");
    };
  }

  private static String text(JsonNode json, FieldDescriptor field) {
    checkArgument(json.isTextual(), "%s is not a string", field);
    return json.textValue();
  }
}
