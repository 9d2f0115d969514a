package dev.fencecache.core.data;

/** An answer with a signature over its key and every field. */
public record SignedAnswer(Answer answer, Signature signature) {}
