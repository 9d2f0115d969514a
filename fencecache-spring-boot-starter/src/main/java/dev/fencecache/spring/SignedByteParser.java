package dev.fencecache.spring;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import java.io.IOException;

/** Refuses the numbers 128 to 255 as a {@code byte}, which Jackson would make negative. */
final class SignedByteParser extends JsonParserDelegate {
  SignedByteParser(JsonParser parser) {
    super(parser);
  }

  @Override
  public byte getByteValue() throws IOException {
    if (getIntValue() > Byte.MAX_VALUE) {
      throw new JsonParseException(this, "value=" + getText() + " is beyond the range of byte");
    }
    return super.getByteValue();
  }
}
