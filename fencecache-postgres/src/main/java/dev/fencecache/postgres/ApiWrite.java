package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.CommitStatement.Request;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableCatalog.RowAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A value of the SQL type {@code fencecache.api_write}.
 *
 * @param stage a condition or a permit on a key that the group has written needs a later stage
 * @param step orders the writes of one key. Neither is used if the order of all writes matters
 * @param address null if the request has no writes and the key no table
 */
record ApiWrite(
    int stage,
    int transactionIndex,
    Request request,
    byte[] digest,
    Duration retention,
    int step,
    @Nullable RowAddress address,
    Write write) {
  private record Attribute(
      String sqlType,
      IntFunction<Object[]> arrayFactory,
      Function<ApiWrite, @Nullable Object> getter) {}

  /** In the order of the SQL type. */
  private static final List<Attribute> ATTRIBUTES =
      List.of(
          new Attribute("integer", Integer[]::new, ApiWrite::transactionIndex),
          createText("uuid", write -> write.request.transaction().requestId().toUuid().toString()),
          new Attribute("bytea", byte[][]::new, ApiWrite::digest),
          new Attribute("integer", Integer[]::new, ApiWrite::step),
          createText("text", ApiWrite::getKeyPrefix),
          createText("text", write -> write.address == null ? "" : write.address.primaryKey()),
          new Attribute("bytea", byte[][]::new, write -> write.write.value()),
          createBigint(write -> write.write.expectedVersion()),
          new Attribute("integer", Integer[]::new, ApiWrite::stage),
          createText("interval", write -> write.retention.toString()),
          createBigint(write -> write.request.getRepeatedSecond()),
          createBigint(write -> write.request.startPosition()),
          createBigint(write -> write.request.getWriterId()),
          createBigint(write -> write.request.getEpoch()),
          createText("text", write -> write.request.rejection()),
          createBigint(write -> write.request.getMaxEpoch()),
          createBigint(write -> write.request.getPermit().historyId()),
          createBigint(write -> write.request.getPermit().number()),
          createText("text", write -> Objects.toString(write.request.refusal(), null)),
          createText("uuid", write -> write.request.getPredecessorId().toUuid().toString()));

  /** The value whose parameters {@link #listRowParameters} returns. */
  static final String ROW_SQL = "ROW(" + joinParameters("") + ")::fencecache.api_write";

  /** The array whose parameters {@link #listArrayParameters} returns. */
  static final String ARRAY_SQL =
      "ARRAY(SELECT ROW(w.*)::fencecache.api_write FROM unnest(" + joinParameters("[]") + ") w)";

  /** Returns the writes of the requests in their order. */
  static List<ApiWrite> listWrites(TableCatalog catalog, List<Request> requests, Duration retention)
      throws SQLException {
    var apiWrites = new ArrayList<ApiWrite>();
    var lastWritesByKey = new HashMap<Key, ApiWrite>();
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      TransactionRequest transaction = request.transaction();
      int stage = 0;
      int step = 0;
      for (Write write : transaction.writes()) {
        ApiWrite earlier = lastWritesByKey.get(write.key());
        if (earlier != null) {
          boolean isConditional =
              write.expectedVersion() != Write.ANY_VERSION || transaction.findPermit() != null;
          stage = Math.max(stage, earlier.stage + (isConditional ? 1 : 0));
          step = Math.max(step, earlier.step + 1);
        }
      }
      byte[] digest = computeDigest(transaction);
      for (Write write : transaction.writes()) {
        RowAddress address = resolveKey(catalog, request, write);
        var apiWrite = new ApiWrite(stage, index, request, digest, retention, step, address, write);
        apiWrites.add(apiWrite);
        lastWritesByKey.put(write.key(), apiWrite);
      }
    }
    return apiWrites;
  }

  static List<Object[]> listArrayParameters(List<ApiWrite> writes) {
    return ATTRIBUTES.stream()
        .map(attribute -> writes.stream().map(attribute.getter).toArray(attribute.arrayFactory))
        .toList();
  }

  List<@Nullable Object> listRowParameters() {
    return ATTRIBUTES.stream().map(attribute -> attribute.getter.apply(this)).toList();
  }

  /** Returns a write that differs only in that its value, if it has one, is empty. */
  ApiWrite omitValue() {
    var shortWrite =
        new Write(write.key(), write.value() == null ? null : new byte[0], write.expectedVersion());
    return new ApiWrite(
        stage, transactionIndex, request, digest, retention, step, address, shortWrite);
  }

  /** Requires that the request has writes. */
  RowAddress getAddress() {
    return Objects.requireNonNull(address);
  }

  /** Returns the empty string for a key that has no table. */
  String getKeyPrefix() {
    return address == null ? "" : address.table().keyPrefix();
  }

  private static Attribute createText(String sqlType, Function<ApiWrite, @Nullable Object> getter) {
    return new Attribute(sqlType, String[]::new, getter);
  }

  private static Attribute createBigint(Function<ApiWrite, @Nullable Object> getter) {
    return new Attribute("bigint", Long[]::new, getter);
  }

  private static String joinParameters(String suffix) {
    return ATTRIBUTES.stream()
        .map(attribute -> "?::" + attribute.sqlType + suffix)
        .collect(Collectors.joining(", "));
  }

  private static @Nullable RowAddress resolveKey(TableCatalog catalog, Request request, Write write)
      throws SQLException {
    RowAddress address = catalog.resolveKey(write.key());
    if (!request.hasWrites()) {
      // The key itself can be what is invalid.
      return address == null ? null : new RowAddress(address.table(), "");
    } else if (address == null) {
      throw new SQLDataException(catalog.describeInvalidKey(write.key()), "22023");
    }
    return address;
  }

  private static byte[] computeDigest(TransactionRequest transaction) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("algorithm=SHA-256 is unavailable", e);
    }
    for (Write write : transaction.writes()) {
      byte[] key = write.key().getBytes();
      byte[] value = write.value();
      digest.update(
          ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
              .putLong(write.expectedVersion())
              .putInt(key.length)
              .putInt(value == null ? -1 : value.length)
              .flip());
      digest.update(key);
      if (value != null) {
        digest.update(value);
      }
    }
    return digest.digest();
  }
}
