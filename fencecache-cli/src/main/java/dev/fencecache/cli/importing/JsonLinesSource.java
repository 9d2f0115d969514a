package dev.fencecache.cli.importing;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows from a sequence of JSON objects: one per line, indented over several lines, or within
 * one array. Numbers keep their exact spelling.
 */
record JsonLinesSource(TextFile file, ColumnMapping mapping, @Nullable PostgresTarget target)
    implements RowSource {
  private static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  /** A top-level field. Its {@code text} is the contents of a string, or else the value as JSON. */
  private record Field(String name, JsonToken type, String text) {}

  /** Refuses a file in which an optional field changes the default choice of key or value. */
  private static final class ShapeCheck {
    private @Nullable Boolean isKeyedById;
    private @Nullable Boolean hasBareValues;

    void checkKey(long lineNumber, List<String> names, int keyIndex) {
      int idIndex = ColumnMapping.findIndex(names, "id");
      if (idIndex == ColumnMapping.NOT_FOUND) {
        return;
      }
      if (isKeyedById != null && isKeyedById != (idIndex == keyIndex)) {
        throw new InputException(
            lineNumber,
            "only some records with a field \"id\" also have a field \"key\"; name the key's field with --key-column");
      }
      isKeyedById = idIndex == keyIndex;
    }

    void checkValue(long lineNumber, List<String> names, int valueIndex) {
      int fieldIndex = ColumnMapping.findIndex(names, "value");
      if (fieldIndex == ColumnMapping.NOT_FOUND) {
        return;
      }
      if (hasBareValues != null && hasBareValues != (fieldIndex == valueIndex)) {
        throw new InputException(
            lineNumber,
            "only some records have fields other than the key and \"value\"; give all records such a field, or store only --value-column");
      }
      hasBareValues = fieldIndex == valueIndex;
    }
  }

  @Override
  public void readRows(Consumer<Row> consumer) throws IOException {
    try (JsonParser parser = FACTORY.createParser(file.openReader())) {
      var shapeCheck = new ShapeCheck();
      JsonToken token = parser.nextToken();
      if (token == JsonToken.START_ARRAY) {
        token = parser.nextToken();
      }
      for (; token != null; token = parser.nextToken()) {
        if (token != JsonToken.END_ARRAY) {
          consumer.accept(readRow(parser, shapeCheck));
        }
      }
    } catch (JsonProcessingException e) {
      throw createSyntaxError(e.getLocation() == null ? 1 : e.getLocation().getLineNr(), e);
    }
  }

  private Row readRow(JsonParser parser, ShapeCheck shapeCheck) throws IOException {
    long lineNumber = parser.currentTokenLocation().getLineNr();
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw new InputException(lineNumber, "expected a JSON object");
    }
    var fields = new ArrayList<Field>();
    try {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken type = parser.nextToken();
        fields.add(
            new Field(name, type, type.isScalarValue() ? parser.getText() : copyStructure(parser)));
      }
    } catch (JsonProcessingException e) {
      // An unclosed object is noticed only on a later line, so the error names its first line.
      throw createSyntaxError(lineNumber, e);
    }
    List<String> names = fields.stream().map(Field::name).toList();
    int keyIndex = mapping.findKeyIndex(names);
    if (keyIndex == ColumnMapping.NOT_FOUND) {
      throw mapping.createMissingKeyError(lineNumber, names);
    }
    if (mapping.keyColumn() == null) {
      shapeCheck.checkKey(lineNumber, names, keyIndex);
    }
    Field key = fields.get(keyIndex);
    if (key.type() != JsonToken.VALUE_STRING && key.type() != JsonToken.VALUE_NUMBER_INT) {
      throw new InputException(
          lineNumber, "the key field \"" + key.name() + "\" must be a string or an integer");
    }
    int valueIndex = mapping.findValueIndex(lineNumber, names);
    if (valueIndex != ColumnMapping.NOT_FOUND
        && mapping.isTableColumn(target, lineNumber, key.text(), names.get(valueIndex))) {
      valueIndex = ColumnMapping.NOT_FOUND;
    }
    if (mapping.valueColumn() == null) {
      shapeCheck.checkValue(lineNumber, names, valueIndex);
    }
    if (valueIndex == ColumnMapping.NOT_FOUND) {
      Row row = mapping.createRow(lineNumber, key.text(), formatObject(fields));
      String byteaColumn = target == null ? null : target.findValueColumn(row.key());
      if (byteaColumn != null && names.contains(byteaColumn)) {
        throw PostgresTarget.createWholeRecordError(lineNumber, byteaColumn);
      }
      return row;
    }
    if (fields.get(valueIndex).type() == JsonToken.VALUE_NULL) {
      throw new InputException(lineNumber, "the value is null; import does not delete rows");
    }
    return mapping.createRow(lineNumber, key.text(), fields.get(valueIndex).text());
  }

  private static String copyStructure(JsonParser parser) throws IOException {
    var json = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(json)) {
      generator.copyCurrentEvent(parser);
      while (!generator.getOutputContext().inRoot()) {
        if (parser.nextToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      }
    }
    return json.toString();
  }

  private static String formatObject(List<Field> fields) throws IOException {
    var json = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(json)) {
      generator.writeStartObject();
      for (Field field : fields) {
        generator.writeFieldName(field.name());
        if (field.type() == JsonToken.VALUE_STRING) {
          generator.writeString(field.text());
        } else {
          generator.writeRawValue(field.text());
        }
      }
      generator.writeEndObject();
    }
    return json.toString();
  }

  private static InputException createSyntaxError(long lineNumber, JsonProcessingException error) {
    return new InputException(lineNumber, "invalid JSON: " + error.getOriginalMessage(), error);
  }
}
