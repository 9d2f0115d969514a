# An own `WebMvcConfigurationSupport` dropped the starter's interceptor

- **Found by:** an independent test of the Spring Boot starter.
- **How it showed:** a `GET` handler flushed its response and then wrote through JDBC. The user's next read missed the edit in 8 of 20 rounds.
- **Cause:** only a `WebMvcConfigurer` bean registered `CommitBarrierInterceptor`, and such a configuration ignores those beans. The handler got neither the cookies of a streaming handler nor the delay.
- **Fix:** `InterceptorRegistrar` appends the interceptor to every handler mapping bean. A `MappedInterceptor` bean was rejected, because it would run outside the application's interceptors.
- **Test:** `MvcConfigurationIT`.
- **Cost:** with Spring Boot's own configuration, the interceptor runs twice for each request; not measured.
