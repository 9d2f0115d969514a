package dev.fencecache.spring;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.InvalidTokenException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.dao.TypeMismatchDataAccessException;

/**
 * Reads rows and views as objects, in the session of the current user. A read reflects every
 * transaction that the user has committed, on any application server.
 *
 * <p>An empty result means that there is no such row. A refusal is a {@link FenceCacheException},
 * and JSON that does not fit the type a {@link TypeMismatchDataAccessException}. Thread-safe.
 */
public final class FenceCacheTemplate {
  private final SessionLocator sessions;
  private final RowDecoder decoder;
  private final @Nullable DatabaseFallback fallback;

  FenceCacheTemplate(
      SessionLocator sessions, RowDecoder decoder, @Nullable DatabaseFallback fallback) {
    this.fallback = fallback;
    this.sessions = sessions;
    this.decoder = decoder;
  }

  /** Reads one row or view, at most five seconds stale. */
  public <T> Optional<T> get(String key, Class<T> type) {
    return get(key, type, ReadOptions.defaults());
  }

  /** Reads one row or view, as {@code options} require. */
  public <T> Optional<T> get(String key, Class<T> type, ReadOptions options) {
    return decodeValue(key, readRow(key, options), decoder.getTypeFactory().constructType(type));
  }

  /** Reads a list view. */
  public <T> List<T> getList(String key, Class<T> elementType) {
    JavaType type = decoder.getTypeFactory().constructCollectionType(List.class, elementType);
    return this.<List<T>>decodeValue(key, readRow(key, ReadOptions.defaults()), type)
        .orElse(List.of());
  }

  /** Reads up to 1,000 keys, and returns those that exist, in order. Fails if any key fails. */
  public <T> Map<String, T> getAll(Collection<String> keys, Class<T> type) {
    List<String> keyList = List.copyOf(keys);
    Iterator<byte @Nullable []> results =
        readValues(
                keyList,
                session -> session.getAll(keyList).stream().map(KeyResult::getResult).toList())
            .iterator();
    var values = new LinkedHashMap<String, T>();
    for (String key : keyList) {
      this.<T>decodeValue(key, results.next(), decoder.getTypeFactory().constructType(type))
          .ifPresent(value -> values.put(key, value));
    }
    return values;
  }

  /** Calls {@code action} with the current user's session, for the rest of the client's API. */
  public <T> T execute(Function<Session, T> action) {
    return sessions
        .getCurrentSession()
        .execute(
            session -> {
              // A token that the action exports must cover the user's commits.
              if (session.hasUnobservedCommits()) {
                session.observeDatabaseCommits();
              }
              return action.apply(session);
            });
  }

  /**
   * Makes the current user's later reads reflect a committed write that the starter cannot detect,
   * such as that of another service during a GET request. Does no I/O.
   */
  public void recordDatabaseCommit() {
    sessions.getCurrentSession().recordCommit();
  }

  /**
   * Treats the current request like a POST: it can write at any time, undetected. Call it before
   * the response's headers are sent, so that the user's session also covers what the request reads
   * and writes in the 25 s after them. Does no I/O, and nothing outside a request.
   */
  public void markRequestWriting() {
    sessions.markUserWriting();
  }

  private byte @Nullable [] readRow(String key, ReadOptions options) {
    return readValues(List.of(key), session -> List.of(session.get(key, options))).get(0);
  }

  private List<byte @Nullable []> readValues(
      List<String> keys, Function<Session, List<ReadResult>> read) {
    UserSession session = sessions.getCurrentSession();
    Supplier<List<byte @Nullable []>> cacheRead =
        () -> {
          var values = new ArrayList<byte @Nullable []>(keys.size());
          runRead(session, read).forEach(result -> values.add(result.getValue()));
          return values;
        };
    return fallback == null ? cacheRead.get() : fallback.readValues(keys, session, cacheRead);
  }

  private static <T> T runRead(UserSession session, Function<Session, T> read) {
    try {
      return session.execute(read);
    } catch (InvalidTokenException e) {
      // The next call replaces the session.
      return session.execute(read);
    }
  }

  private <T> Optional<T> decodeValue(String key, byte @Nullable [] value, JavaType type) {
    if (value == null) {
      return Optional.empty();
    }
    try {
      return decoder.decodeValue(value, type);
    } catch (IOException e) {
      throw new TypeMismatchDataAccessException(
          "the value of key="
              + TextNode.valueOf(key)
              + " is not JSON of type="
              + type.toCanonical(),
          e);
    }
  }
}
