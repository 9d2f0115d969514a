# Permits for rows that only views cache

## The problem

Only a table's keys had edit numbers. A late write's trigger or cascade could therefore revert a later edit of a row that only a view or listing caches, such as a variant that a page embeds. The same held for a column that `--columns` leaves out and a view shows.

## Options

None but the last was built.

| Option | Result |
|---|---|
| Compare the view keys that the write records | Free for SQL writers, but unsound as it stands. A view's key has one outbox row per transaction, with the number of its first write, so a draw between two writes is missed. A second row would change versions and the log. Updating the row would fire the outbox's guard, and give `SERIALIZABLE` writers predicate locks. Every edit of a root row would also supersede the cascades into its embeds, and a listing's tables write no view key. |
| Number the rows of `listing_change`, and summarize them when a step deletes them | Adds work to the steps, for which probes wait. A commit would scan all pending changes, or writers would maintain another index. It is a second mechanism beside that for views. |
| Compare the old row's `xmin` with the permit | Needs a snapshot per draw, and misses an insert that undoes a delete. |
| Promise it only for installed tables | Weakens the promise. |
| One more outbox row, under an **edit key** | Chosen. It covers views, listings and columns alike. Numbering, comparison, summaries and collection are those of a table's key. |

An edit key is a hash of the primary key. In a table without one, there is an edit key for each distinct key of the table's views, and rows that share it supersede each other. The first version always did the latter, which tripled the added rows of a table in three views, and made one edit supersede a whole category. The second used the primary key only if a table or view had it as its key, which [failed for embeds](bugs/postgres-embedded-rows-shared-edit-keys.md).

A primary key can have any type, and its text can depend on the session's `TimeZone` or `bytea_output`. So the key is `hash_record_extended` of its columns. If the type of one has no hash function of its own, the table counts as having no primary key. At first only that column was left out, and a tester showed that `(tenant, cidr)` then made all rows of a tenant supersede each other. PostgreSQL's hash of a `bigint` combines its halves, so `(1 << 32) + 2` and `(2 << 32) + 1` shared a key until its text was hashed too. [Unique keys](postgres-unique-keys.md) cover a row that returns under a new primary key.

An aggregate does not read those columns, so a migration may rename or drop them:

| Option | Result |
|---|---|
| Treat them like a view's columns | Reads would fail until the next `install`, although no value has changed. |
| Record a bulk write when one is missing | Each write would invalidate the view. |
| Facts that only raise the permit floor, and one shared edit key while a column is missing | Chosen. Reads and SQL writes go on. |

A commit with one snapshot could still insert a row that was deleted after that snapshot, even in an installed table. It now compares its keys in the latest snapshot too, through the cascade that already finds foreign objects.

## Cost

Backend CPU time in µs per row, for 20,000 one-row transactions in a loop and for one statement. PostgreSQL 15, three alternating runs, no origin, and a load average of about 80 on 32 cores.

| The updated table | One row, before | After | One statement, before | After |
|---|---|---|---|---|
| Not cached | 24-26 | 24-26 | 4.5-5.0 | 2.9-4.8 |
| Installed | 57-74 | 44-66 | 16-17 | 15-17 |
| Only in a view | 50-66 | 59-99 | 31-46 | 36-46 |
| Only in a listing | 36-46 | 63-78 | 15-20 | 33-50 |

- The cleanup summarizes these rows, and keeps each summary for 10 to 20 minutes.
- They count toward the 3 million writes above which a transaction invalidates its table's prefixes.
- Writes with permits share no statement if a view reads columns that their table leaves out.
- A write with a permit now fails if its trigger alters a view's table, as it did for an installed one.
