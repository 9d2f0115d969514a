package dev.fencecache.cli.importing;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.LineNumberReader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;

/** An input file and its encoding. */
record TextFile(Path path, Charset encoding) {
  private static final char BYTE_ORDER_MARK = '\uFEFF';

  /** Opens the file after its byte order mark. Undecodable bytes are read as NUL. */
  BufferedReader openReader() throws IOException {
    var decoder =
        encoding
            .newDecoder()
            .onMalformedInput(CodingErrorAction.REPLACE)
            .onUnmappableCharacter(CodingErrorAction.REPLACE)
            .replaceWith("\0");
    var reader = new BufferedReader(new InputStreamReader(Files.newInputStream(path), decoder));
    reader.mark(1);
    if (reader.read() != BYTE_ORDER_MARK) {
      reader.reset();
    }
    return reader;
  }

  /** Throws {@link InputException} for the first line that is not text in the encoding. */
  void checkEncoding() throws IOException {
    try (var reader = new LineNumberReader(openReader())) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        if (line.indexOf('\0') >= 0) {
          throw new InputException(
              reader.getLineNumber(),
              "the line has a NUL character or is not "
                  + encoding
                  + " text; save it as UTF-8, or name its encoding, as in --encoding windows-1252 or --encoding UTF-16");
        }
      }
    }
  }
}
