# A commit stored 19.99 as 1999.00 in a `money` column

- **Found by:** an independent test of the PostgreSQL adapter.
- **Symptom:** with a German `lc_monetary`, the price was acknowledged and 100 times too high.
- **Cause:** the number's text went to the type's input function, for which the point separates thousands.
- **Fix:** `format_literal` converts a number through `numeric`, also in arrays and composites.
- **Test:** `CommitValueIT.convertsNumberToMoneyAsNumeric`.
- **Cost:** a PL/pgSQL call per value.
