package dev.fencecache.cli.importing;

/** A row of an input file, with the number of the line on which it starts. */
record Row(long lineNumber, String key, byte[] value) {}
