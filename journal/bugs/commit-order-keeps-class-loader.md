# Ordering commits kept a closed client's class loader

- **Found by:** the project's own tests.
- **How it showed:** the class loader of an application that had committed was not collected after `close()`.
- **Cause:** the new map of commits by key had a record as its key. The JDK caches the types of a record's generated `equals` and `hashCode` by soft reference.
- **Fix:** the record defines both methods.
- **Test:** `ClassLoaderIT`.
- **Cost:** none.
