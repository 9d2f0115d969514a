# On Undertow, an old host-only cookie kept a user at 503

- **Found by:** an independent test of the clients.
- **How it showed:** after `cookie.domain` was set and the database restored, 10 of 10 reads failed.
- **Cause:** Undertow's `getCookies()` returns one cookie per name, so the starter never deleted [the host-only one](spring-cookie-domain.md).
- **Fix:** the starter parses the `Cookie` headers.
- **Test:** `StarterIT.deletesHostOnlyTokenIfContainerReturnsOneCookiePerName`.
- **Cost:** one pattern match per cookie; not measured.
