# Reading the database while the cache is down

A Spring application exited at start without the cache, and failed every read during an outage. The Django package could fall back, because its views are declared on models. Spring has only a key. Django later moved to the same function; see the last section.

## Where the SQL comes from

| Option | Why not, or why |
|---|---|
| The starter generates it from the stored definition | The generator is 3,000 lines for Java 25, and the starter runs on 17. It would exist twice. |
| A column of `cached_table` | Reads and triggers pass that row to functions as a whole, so a longer row could slow each miss. This was reasoned, not measured. |
| **A table `value_query`, which `install` fills, and one function** | The origin's generator writes the SQL, and any language can call `read_values`. |

The function runs with the caller's privileges, so it shows nothing that the application could not select. A listing is computed by its join and not from its entries, because no origin maintains those during the outage.

A key has one spelling, and `product:007` must be absent here too. The function casts the text and prints it again. That test is a statement of its own: in one statement, the handler for a bad key would also have turned a row's data error into "no such row".

A test compares 38 keys of nine views with an origin's bytes, in a session with other settings. The first version spelled the NUL byte with a backslash, which failed every installation under `standard_conforming_strings=off`. An existing test found that.

## Sessions

A value from the primary has no position. The next read of the cache could be older, so the session treats a fallback like a write in SQL, and probes first. Only a user who already has cookies gets the marker. Otherwise an outage would also make every response uncacheable for a CDN.

The read takes its own connection. The caller's transaction can have an old snapshot or uncommitted rows. It does so on another thread: behind a `TransactionAwareDataSourceProxy`, the first version got the caller's connection and committed that transaction when it turned on auto-commit.

The first version also read each part of a view in a snapshot of its own, so a row that was deleted in between became a `null` reference. Now all tables that the keys can reach are locked, and one snapshot follows. The reverse order would show a rewritten table as empty, which is why the transaction is `READ COMMITTED` at any default.

## Not waiting for each timeout

A failed read starts a probe. If that fails too, the other reads go straight to the database until a probe succeeds. Each of them starts one if none is running, so there is no timer. At first one failed read sufficed, and so one locked table sent the hits of all others to the limited fallback.

## One fallback for Django too

Django's own fallback, through the ORM, repeated none of the lessons above, and gave four kinds of wrong answer. It now calls `read_values`, and so does a transaction that has written. The ORM computes a view only where there is no cluster, as in tests.

| Option for the connection | Why not, or why |
|---|---|
| The application's | Inside `atomic()` it has an old snapshot or uncommitted rows, and psycopg has no timeout short of closing it. |
| Django's pool | The waiting requests can hold all of its connections. |
| A new one for each read | 24 to 29 ms a read, since each session compiles the functions again. |
| **A thread that keeps one until it is idle for 1 s** | 4.0 to 4.3 ms. The caller waits for the thread with a timeout, and then shuts its socket down. |

The ORM's fallback took 2.5 to 3.6 ms for the same product with a seller and three images, and 10 to 11 ms on a new connection. These are medians of three alternating runs on a busy machine. About 2 ms of the new figure are the catalog checks, which Spring pays too. They could use the stored digests as a shortcut, but no round refreshes those during an outage.
