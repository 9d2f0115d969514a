package dev.fencecache.postgres.schema;

import java.util.List;

/**
 * The rows of {@code table} whose {@code key} columns equal {@code parentColumns}.
 *
 * @param parentColumns parallel to {@code key}. Each is a column of the view's own table, or {@code
 *     JOIN.COLUMN} of an earlier join.
 */
public record Join(String name, TableName table, KeyColumns key, List<String> parentColumns) {}
