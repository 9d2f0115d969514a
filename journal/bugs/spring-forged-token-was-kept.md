# A forged token stayed in the cookie

- **Found by:** an independent review of the Spring starter.
- **How it showed:** in an application that used only `execute` with `getAll` or asynchronous calls, every request of that user failed.
- **Cause:** the starter replaced the session only when the action threw `InvalidTokenException`.
- **Fix:** the session records the refusal, and the starter checks for it before each call and before it writes the cookies. The call that detects the token still fails.
- **Test:** `StarterIT.replacesForgedTokenWhoseErrorIsNotThrown`.
- **Cost:** one volatile read per call.
