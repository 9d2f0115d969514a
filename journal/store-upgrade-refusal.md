# Refusing a store whose served state is unknown

**Problem.** Releases with formats 1 and 2 could apply log entries twice at a start. Members then differed, on disk or only in memory. The upgrade ranked them by votes, conflict counts and digests from a rolling restart, and two archived stores showed that it could still lose acknowledged writes.

| Option | Result |
|---|---|
| More evidence for the ranking | No file records a repeat that was only in memory. |
| Refuse formats 1 and 2 | Safe, but healthy stores would stop opening. |
| Refuse whenever a repeat was possible | Also refuses each healthy store with a long log and a change of leader. |
| **Open if the states agree or the log proves one; otherwise refuse** | Chosen. `backup` with the earlier release reads the served state, and `restore` installs it. |

The log proves a state in two ways. The last leader truncated the outbox at a position that the other state lacks, or a condition names a version that only this state created. If the two states of one member differ only in versions, the one without the repeat opens, since it has every acknowledged value.

The price is that a healthy store can be refused too, if it has a long log, a later election and conditional writes that a repeat would change. The upgrade therefore starts with a backup.
