# A malformed or misplaced URL's password was printed

- **Found by:** an independent test of the libraries.
- **Symptom:** `JDBC URL invalid port number: PASSWORD@HOST` on standard error. Usage errors also quoted a URL that followed a misspelled option.
- **Cause:** Only one of the parser's two loggers was off.
- **Fix:** Both are off, a password after a wrong separator is refused, and the command line redacts URLs in errors.
- **Test:** `JdbcUrlTest`, `UsageErrorTest.omitsPasswordOfMisplacedUrl`.
- **Cost:** None.
