# A wrapped refusal became 500 instead of 503

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** a handler joined a task whose read was refused.
- **Cause:** only the outermost exception was examined.
- **Fix:** the first `FenceCacheException` among the causes decides.
- **Test:** `StarterIT.commitsButIsUnhealthyWithoutCache`.
- **Cost:** none.
