package dev.fencecache.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.text.Utf8;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON bodies of requests, receipts and errors. */
final class JsonBodies {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();
  private static final String BATCH_SYNTAX =
      "the body must be JSON of the form {\"keys\": [\"key\", ...]}, in UTF-8";

  /** Parses the array element that starts at the current token. */
  interface ElementParser<T> {
    T parseElement(JsonParser json) throws IOException;
  }

  private interface FieldWriter {
    void writeFields(JsonGenerator json) throws IOException;
  }

  private JsonBodies() {}

  /** Parses a batch read, or throws {@link IllegalArgumentException}. */
  static List<Key> parseKeys(byte[] body) {
    return parseList(
        body,
        "keys",
        "read_key_count",
        Limits.MAX_READ_KEY_COUNT,
        BATCH_SYNTAX,
        json -> {
          checkSyntax(json.hasToken(JsonToken.VALUE_STRING), BATCH_SYNTAX);
          return parseKey(json);
        });
  }

  /**
   * Parses an object whose only field is the array {@code fieldName}, or throws {@link
   * IllegalArgumentException} with the message {@code syntax}.
   */
  static <T> List<T> parseList(
      byte[] body,
      String fieldName,
      String countName,
      int maxCount,
      String syntax,
      ElementParser<T> parser) {
    try (JsonParser json = FACTORY.createParser(body)) {
      // The parser would replace invalid bytes, and a key would then name another row.
      UTF_8.newDecoder().decode(ByteBuffer.wrap(body));
      checkSyntax(
          json.nextToken() == JsonToken.START_OBJECT
              && fieldName.equals(json.nextFieldName())
              && json.nextToken() == JsonToken.START_ARRAY,
          syntax);
      var elements = new ArrayList<T>();
      while (json.nextToken() != JsonToken.END_ARRAY) {
        elements.add(parser.parseElement(json));
        Limits.checkRange(countName, elements.size(), 0, maxCount);
      }
      checkSyntax(json.nextToken() == JsonToken.END_OBJECT && json.nextToken() == null, syntax);
      return elements;
    } catch (IOException e) {
      throw new IllegalArgumentException(syntax, e);
    }
  }

  static Key parseKey(JsonParser json) throws IOException {
    return Key.wrap(Utf8.encodeText("key", json.getText()));
  }

  static ByteBuf formatVersions(long[] versions) {
    return formatObject(
        json -> {
          json.writeFieldName("versions");
          json.writeArray(versions, 0, versions.length);
        });
  }

  static ByteBuf formatError(String code, @Nullable String message) {
    return formatObject(
        json -> {
          json.writeStringField("error", code);
          json.writeStringField("message", message);
        });
  }

  private static ByteBuf formatObject(FieldWriter fieldWriter) {
    ByteBuf body = Unpooled.buffer();
    try (OutputStream output = new ByteBufOutputStream(body);
        JsonGenerator json = FACTORY.createGenerator(output)) {
      json.writeStartObject();
      fieldWriter.writeFields(json);
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return body.writeByte('\n');
  }

  static void checkSyntax(boolean valid, String syntax) {
    if (!valid) {
      throw new IllegalArgumentException(syntax);
    }
  }
}
