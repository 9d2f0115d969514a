package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;

/** The tokens of one column. Its superclass would store a float's {@code -0} as the integer 0. */
final class ColumnBuffer extends TokenBuffer {
  private ColumnBuffer(JsonParser parser, DeserializationContext context) {
    super(parser, context);
  }

  /** Copies the value at the current token of {@code parser}, and leaves it at the last token. */
  static TokenBuffer copyValue(JsonParser parser, DeserializationContext context)
      throws IOException {
    var buffer = new ColumnBuffer(parser, context);
    do {
      if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
          && parser.getNumberType() == JsonParser.NumberType.INT
          && parser.getIntValue() == 0) {
        buffer._appendValue(JsonToken.VALUE_NUMBER_INT, parser.getText());
      } else {
        buffer.copyCurrentEvent(parser);
      }
    } while (!buffer.getOutputContext().inRoot() && parser.nextToken() != null);
    return buffer;
  }
}
