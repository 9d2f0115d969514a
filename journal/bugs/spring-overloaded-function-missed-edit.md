# A write through a function with a built-in's name was not recorded

- **Found by:** a reviewer of the Spring starter.
- **How it showed:** a `GET` called the application's `sign(bigint, text)`, and the user's next read on another server missed the edit.
- **Cause:** `FunctionCalls` judges a call by its name, and PostgreSQL allows overloads.
- **Fix:** the list omits the verbs that an application could give a function that writes. An overload of a remaining name, such as `round`, must be called with its schema.
- **Test:** `RecordingConnectionTest`.
- **Cost:** outside a `readOnly` transaction, a query with `replace`, `format` or `rank` counts as a write.

Asking `pg_proc` was not tried. It needs a query in the application's transaction, or a cached answer that a migration outdates.
