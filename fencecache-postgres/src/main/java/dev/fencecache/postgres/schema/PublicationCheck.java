package dev.fencecache.postgres.schema;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Finds the publications {@code FOR ALL TABLES}. PostgreSQL cannot leave a logged table out of one,
 * and a subscription stops at the first change to a table that the subscriber lacks.
 */
final class PublicationCheck {
  private PublicationCheck() {}

  static List<String> listPublications(Connection connection) throws SQLException {
    return Sql.queryInTransaction(
            connection, "SELECT pubname FROM pg_publication WHERE puballtables ORDER BY 1")
        .stream()
        .map(row -> row.getString("pubname"))
        .toList();
  }

  static String describeRisk(String publication) {
    return ("publication=%s is FOR ALL TABLES, which includes those of schema fencecache, and a"
            + " subscription stops at a table that it lacks. Publish FOR TABLES IN SCHEMA or FOR TABLE instead")
        .formatted(publication);
  }

  /** Throws {@link IllegalArgumentException} unless each such publication is in {@code allowed}. */
  static void requireAllowed(Connection connection, List<String> allowed) throws SQLException {
    for (String publication : listPublications(connection)) {
      if (!allowed.contains(publication)) {
        throw new IllegalArgumentException(
            "%s, or give --allow-publication %s if its consumers accept unknown tables"
                .formatted(describeRisk(publication), publication));
      }
    }
  }
}
