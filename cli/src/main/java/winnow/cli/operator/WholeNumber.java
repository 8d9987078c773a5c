package winnow.cli.operator;

import com.google.common.primitives.Longs;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** An id. The API's numbers are unsigned, so a negative one would arrive as a huge one. */
final class WholeNumber implements ITypeConverter<Long> {
  @Override
  public Long convert(String text) {
    Long number = Longs.tryParse(text);
    if (number == null || number < 0) {
      throw new TypeConversionException(
          "'" + Screen.harmless(text) + "' is not a whole number from 0 to " + Long.MAX_VALUE);
    }
    return number;
  }
}
