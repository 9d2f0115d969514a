package dev.fencecache.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.text.Utf8;
import dev.fencecache.gateway.command.Arguments;
import java.io.IOException;
import java.util.List;

/** Parses the body of {@code POST /v1/commit}. */
final class CommitBody {
  private static final String SYNTAX =
      """
      the body must be JSON of the form {"writes": [{"put": "key", "value": "text"}, \
      {"delete": "key"}, ...]}, in UTF-8; "value_base64" can replace "value", and a write can \
      have "if_version\"""";

  private CommitBody() {}

  /** Returns the writes, or throws {@link IllegalArgumentException}. */
  static List<Write> parseWrites(byte[] body) {
    return JsonBodies.parseList(
        body,
        "writes",
        "transaction_row_count",
        Limits.MAX_TRANSACTION_ROW_COUNT,
        SYNTAX,
        CommitBody::parseWrite);
  }

  private static Write parseWrite(JsonParser json) throws IOException {
    JsonBodies.checkSyntax(json.hasToken(JsonToken.START_OBJECT), SYNTAX);
    Key key = null;
    boolean deletes = false;
    byte[] value = null;
    long expectedVersion = Write.ANY_VERSION;
    for (String name = json.nextFieldName(); name != null; name = json.nextFieldName()) {
      boolean isText = json.nextToken() == JsonToken.VALUE_STRING;
      switch (name) {
        case "put", "delete" -> {
          JsonBodies.checkSyntax(isText && key == null, SYNTAX);
          key = JsonBodies.parseKey(json);
          deletes = name.equals("delete");
        }
        case "value", "value_base64" -> {
          JsonBodies.checkSyntax(isText && value == null, SYNTAX);
          value =
              name.equals("value") ? Utf8.encodeText(name, json.getText()) : json.getBinaryValue();
        }
        case "if_version" -> {
          // A string is accepted because a JavaScript number cannot hold every version.
          JsonBodies.checkSyntax(expectedVersion == Write.ANY_VERSION, SYNTAX);
          expectedVersion = Arguments.parseNumber(name, json.getText(), Long.MAX_VALUE);
        }
        default ->
            throw new IllegalArgumentException(
                "unknown field " + Arguments.quoteText(name) + ": " + SYNTAX);
      }
    }
    if (key == null || deletes != (value == null)) {
      throw new IllegalArgumentException(SYNTAX);
    }
    return new Write(key, value, expectedVersion);
  }
}
