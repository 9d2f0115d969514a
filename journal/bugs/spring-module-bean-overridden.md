# `Module` beans for `java.time` were ignored

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** a column of epoch milliseconds, with its own deserializer, was read as a date in the year 57971.
- **Cause:** discovered modules were registered after the beans, and Jackson prefers the later one.
- **Fix:** the beans are registered last, also if one has the class of a discovered module.
- **Test:** `StarterIT.prefersModuleBeanToDiscoveredModule`.
- **Cost:** none.
