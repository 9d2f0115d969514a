# A servlet filter missed the user's own edit

- **Found by:** an independent test of the clients.
- **How it showed:** with `@EnableWebMvc`, or in a filter with the highest precedence, 19 of 20 reads missed an edit made on another server.
- **Cause:** the starter found the session through `RequestContextHolder`, which is empty there, and fell back to the process's session.
- **Fix:** the cookie filter binds the session to its thread. A second filter, which precedes all others, does so for earlier filters, and sets the cookies if one of them responds by itself. The cookie filter keeps its order, so that it sees forwarded headers and filters can still change its cookies.
- **Test:** `StarterIT.showsEditOfFilterToItsUserInFilter` and `bindsSessionWithoutRequestContextFilter`; for the second filter's side effects, `setsSecureCookieBehindForwardedHeaderFilter` and `setsCookieDuringInclude`.
- **Cost:** one filter and two wrappers per request; not measured. An early filter's SQL write before the headers now makes the request count as writing. If such a filter responds by itself, its cookies are `Secure` only if the container reports HTTPS.
