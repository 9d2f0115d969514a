# What a PostgreSQL receipt vouches for

## Users' triggers

A writer fills the cache from an exact receipt. Exactness came from `RETURNING` for a value, and was assumed for a delete. `RETURNING` precedes
`AFTER` triggers, and a delete that a trigger or rule turns into an update looked like any other recorded write. Eight of the nine cases
in `UserTriggerIT` failed. The cascade passed, because its later write was in the same batch.

| Option | Verdict |
|---|---|
| No exact receipts on tables with triggers | Not built. Rules, partitions and other tables' triggers would all have to be found. |
| **Run the deferred triggers, then read the rows again** | Chosen. One more indexed read per delete or `bytea` value; its cost was not measured alone. |

Commits share a transaction, so one commit's trigger can rewrite another's row. That receipt would carry the version of a value that
its writer never saw, and a conditional write could then overwrite it. Such a group is rolled back and its commits run alone, so tables whose triggers
rewrite the written row lose the grouping.

## Keys written indirectly

Only a transaction's own keys raised session floors. On one connection, a view of the written row was outdated in 90 of 100 reads, and a row that a cascade
had deleted in 100 of 100. Raising the floor of all keys after each commit would defeat a shared session's near cache. So the receipt lists the other keys
that its group recorded, and the floor of all keys rises only if those are unknown or over 1,000.

A trigger's `TRUNCATE` records no key, and was at first inferred from a prefix at the commit's position. But a round reads the catalog before it takes its
snapshot, so the prefix can be one batch later. The commit now reports its own catalog changes, and waits for a round that starts after it.

A commit that left its row as it was recorded no view key: after the same write in plain SQL, the view was outdated in 50 of 50 reads. The trigger now records
the view keys of such a row. If no trigger runs, as for the delete of an absent row, they are unknown, and the floor of all keys rises if the table has views.
Recording them for every commit was not built, because each stock update would then invalidate the views that do not show the stock.

## Synchronous standbys

A commit is visible as soon as its wait for the standby is canceled, or its backend or server ends. A retry found the request id, wrote
nothing, and so waited for no one. It now locks the request's row, which writes WAL. A canceled wait is a success with a warning that has
no SQLSTATE of its own, so it is recognized by the name of the server's routine.

Comparing the standbys' positions was not built: it needs a privilege, and a second implementation of `synchronous_standby_names`.
