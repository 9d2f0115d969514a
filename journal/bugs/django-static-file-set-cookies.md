# A revalidated static file set a writer's cookies in Django

- **Found by:** a reviewer of the client packages.
- **Symptom:** WhiteNoise's 304 became `private`, and made its visitor probe for 30 s. No release had this bug.
- **Cause:** It is a streaming response without a file, whose body was assumed to read.
- **Fix:** A 204, a 304 and a response to `HEAD` have no body, so they get no such cookies.
- **Test:** `test_sets_cookies_only_for_stream_with_body`.
