package winnow.platform;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Small records kept as JSON files that only their owner can read. */
public final class JsonFiles {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .defaultPropertyInclusion(JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null))
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private JsonFiles() {}

  public static <T> T read(Path file, Class<T> type) {
    try {
      T value = JSON.readValue(Files.readAllBytes(file), type);
      if (value == null) {
        throw damaged(file);
      }
      return value;
    } catch (JacksonException e) {
      // Jackson's own message quotes the content, which may be secret.
      throw damaged(file);
    } catch (IOException e) {
      throw new SetupFailure("cannot read " + file + ": " + e, e);
    }
  }

  private static SetupFailure damaged(Path file) {
    return new SetupFailure(file + " is damaged, or Winnow did not write it.");
  }

  /** Replaces the file durably. A reader, or a restart, sees the old content or the new. */
  public static void write(Path file, Object value) {
    try {
      Folders.replace(
          file,
          JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n",
          "rw-------");
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file + ": " + e, e);
    }
  }
}
