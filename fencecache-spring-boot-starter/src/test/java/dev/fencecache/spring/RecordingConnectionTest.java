package dev.fencecache.spring;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordingConnectionTest {
  @ParameterizedTest
  @CsvSource({
    "false, COMMIT, 1",
    "false, end, 1",
    "false, UPDATE product SET price = 1; COMMIT, 1",
    "false, UPDATE product SET price = 1, 0",
    "true, END, 1",
    "true, COPY product FROM STDIN, 1",
    "true, EXECUTE raise_prices, 1",
    "true, ALTER TABLE product DROP price, 1",
    "true, SELECT CASE WHEN true THEN copy END FROM product, 0",
    "true, select count(id) from product where title like (?||?) limit (1), 0",
    "true, SELECT ROUND(price) FROM product WHERE extract(year FROM now()) BETWEEN (1) AND (2), 0",
    "true, SELECT round(raise_price(1)), 1",
    "true, 'SELECT sign(?, ?)', 1",
    "true, SELECT log(?), 1",
    "true, SELECT reverse(?), 1",
    "true, 'SELECT replace(?, ?, ?)', 1",
    "true, 'SELECT translate(?, ?)', 1",
    "true, SELECT rank(?), 1",
    "true, SELECT repeat(?), 1",
    "true, SELECT next(?), 1",
    "true, SELECT shop.count(1), 1",
    "true, SELECT \"Count\"(1), 1"
  })
  void reportsStatementThatCanCommit(boolean autoCommit, String sql, int expectedCount)
      throws SQLException {
    var reportCount = new AtomicInteger();
    var connection =
        (Connection)
            RecordingConnection.wrapConnection(
                createStub(Connection.class, autoCommit), reportCount::incrementAndGet);

    connection.createStatement().execute(sql);

    assertThat(reportCount).hasValue(expectedCount);
  }

  private static <T> T createStub(Class<T> type, boolean autoCommit) {
    return type.cast(
        Proxy.newProxyInstance(
            RecordingConnectionTest.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) ->
                method.getName().equals("createStatement")
                    ? createStub(Statement.class, autoCommit)
                    : Boolean.valueOf(autoCommit && method.getName().equals("getAutoCommit"))));
  }
}
