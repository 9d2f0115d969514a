# One search path for our SQL, and the role's for users' code

**Problem.** `CREATE EXTENSION intarray` made one operator in a round ambiguous, which stopped every read. Any function or operator in the role's `search_path` could do the same. `quote_all_identifiers`, `array_nulls`, `standard_conforming_strings` and `plpgsql.extra_errors` also change the meaning of SQL. Reads and rounds used different paths, so each switch on a connection replanned 46 statements.

**Options.** None was timed.

- Qualify every name. The row trigger does so, but about 2,500 lines of SQL would become unreadable, and nothing would find a missed name.
- Give every function a `SET search_path`. That prevents inlining, and the commit functions cannot have one, because users' triggers would inherit it.
- Set the path once per transaction, and restore the role's around the few statements that run users' code. Only those statements need qualified names. This was chosen; see `settings.sql`.

**What a path cannot fix.** Casts have no schema. With an implicit cast to `text`, `number || text` is ambiguous, so no operand of `||` may be a number. `ExtensionIT` runs the life cycle with such casts, and with failing copies of the built-in functions and operators first in the path.

**Limits.** An install script keeps the role's path if an event trigger has no path of its own, because the script's DDL fires it. The JDBC driver's type lookups run with the role's path, so the test does not shadow the five functions that they use.
