# A visitor who had never written saw versions go backward

- **Found by:** the reproduction of earlier bugs.
- **Symptom:** In all three frameworks, 29 of 30 pairs of pages on two servers showed an older price after a newer one.
- **Cause:** By default a session began with the first write, so that CDNs could store pages.
- **Fix:** `all-readers` is the default, and Django and Express have the setting too. A complete response that has not used the cache sets no cookie.
- **Test:** The read sequences of `test_user_sessions.py`.
- **Cost:** See [the decision](../user-sessions.md).
