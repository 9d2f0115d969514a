# In a locale with other digits, the generated SQL was invalid

- **Found by:** an independent test of the libraries.
- **How it showed:** under `fa_IR`, `postgres install` failed on a `lock_timeout` in Persian digits.
- **Cause:** `%d` prints the default locale's digits.
- **Fix:** SQL and URLs format their numbers with `%s`. Other uses of `%d` are in messages.
- **Test:** `InstallerIT.generatesValidSqlInLocaleWithOtherDigits`.
- **Cost:** none.
