# The client closed before the beans that use the template

- **Found by:** an independent test of the Spring starter's fixes. No release has the bug.
- **How it showed:** without a web server, a read in `@PreDestroy` failed with "the client is closed".
- **Cause:** the session locator resolves the client late, so Spring saw no dependency on it.
- **Fix:** the template bean depends on the client bean.
- **Test:** `StarterIT.closesClientAfterBeansThatUseTemplate`.
- **Cost:** none.
