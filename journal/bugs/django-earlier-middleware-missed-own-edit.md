# A Django middleware before `OwnEditsMiddleware` missed the user's edits

- **Found by:** a tester of the client packages.
- **Symptom:** With the documented settings, 17 to 19 of 20 such reads had the old row.
- **Cause:** Outside the scope, a read silently used the process's client.
- **Fix:** A read on a request's thread outside the middleware raises `ImproperlyConfigured`. A system check names the middleware that precedes it, and the manual puts it first.
- **Test:** `test_refuses_read_in_earlier_middleware`.
