# Django and Express users went backward after overlapping, streamed or idle requests

- **Found by:** a tester of the client packages, and a tester of connectors.
- **Symptom:** A slow response restored an older token. A writer who read nothing for 30 s had no session. A streamed page's reads reached no cookie, and a `POST` that streamed for over 30 s missed its own edit.
- **Cause:** The packages had only a token and a 30 s cookie.
- **Fix:** They use the starter's commit id and markers. In all three frameworks, a streamed response sets the cookies of a write.
- **Test:** `test_user_sessions.py`, which also presents the earlier cookies.
- **Cost:** For 30 s after a streamed response, each of that user's requests probes once.
