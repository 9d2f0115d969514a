# Some users failed without limit after lost commits

- **Found by:** a tester of the client packages, and a tester of connectors.
- **Symptom:** Every request failed if a Django handler caught the error, if the page read after its headers, or if the cookies' domain had been set in a deploy.
- **Cause:** Only Django's `process_exception` discarded a token, no streamed response could, and a host-only cookie stayed beside the domain's.
- **Fix:** The request's session discards the token. A process remembers the tokens that have failed for a sender, and its next response to that sender discards them. In Django that response is 503 instead of a stream, since a WSGI server drops the headers if the first chunk fails. Each token that is stored for a domain deletes the host-only one, so that a user does not have two, neither of which would be checked.
- **Test:** `test_user_gets_error_and_continues_after_lost_commits`, and a test of the domain in each package.
- **Cost:** A user who requests only streamed pages fails until they reach one process twice.
