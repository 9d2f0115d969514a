# A Django read in `response.close()` failed

- **Found by:** a reviewer of the client packages.
- **Symptom:** It raised `ImproperlyConfigured`, although the middleware was first. No release had this bug.
- **Cause:** The request's scope ended with the middleware, but the check of the middleware's order lasted until `request_finished`.
- **Fix:** The thread keeps the scope until that signal. Wrapping `close` would have kept Django's cache middleware from pickling the response.
- **Test:** `test_shows_own_edit_while_response_closes`.
