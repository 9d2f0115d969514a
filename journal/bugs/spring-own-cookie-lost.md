# A POST handler lost its own cookie

- **Found by:** an independent test of the Spring starter's fixes. No release has the bug.
- **How it showed:** the handler appended `SameSite` to `getHeader("Set-Cookie")` and passed the result to `setHeader`. The login cookie was missing.
- **Cause:** the starter's cookies are written before the handler runs, so one of them was the first.
- **Fix:** `getHeader` prefers the application's first cookie.
- **Test:** `StarterIT.keepsCookieThatHandlerReadsAndReplaces`.
- **Cost:** none.
