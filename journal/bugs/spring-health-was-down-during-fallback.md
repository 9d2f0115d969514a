# The health indicator was DOWN while the fallback served

- **Found by:** a tester of the connectors.
- **How it showed:** with the cluster stopped, pages gave 200 and `/actuator/health` 503, so a load balancer would remove every server.
- **Cause:** the indicator ignored `max-fallback-reads`.
- **Fix:** with a fallback, an outage of the cache is UP with the detail `fallback: active`. Spring Boot's own indicator covers the database.
- **Test:** `test_fallback_of_ordinary_role_is_healthy_and_explains_refusal`.
