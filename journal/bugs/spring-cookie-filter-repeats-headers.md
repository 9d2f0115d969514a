# Pages failed behind a filter that appends a cookie attribute

- **Found by:** an independent test of the Spring starter's fixes. No release has the bug.
- **How it showed:** a page written in 100 calls gave status 500.
- **Cause:** the starter did not recognize its changed headers, and added them again before each write.
- **Fix:** it compares only names and values.
- **Test:** `StarterIT.setsCookiesOnceBehindFilterThatAppendsAttribute`.
- **Cost:** none.
