# Open: Spring's fallback sees neither lost commits nor a second primary

- **Found by:** a review of the fallback.
- **How it shows:** after a restore during an outage, a user reads an older value with no error. The user's token survives the fallback, so the cache reports the loss once it answers again. While origins refuse with `second_primary`, the fallback reads the old primary.
- **Cause:** only an origin records where a new history branches, and only origins see several servers. To a client, their refusal is a probe that timed out.
- **Options that failed:** refusing unless `has_current_history()` ends the fallback after every restart of PostgreSQL, including the restart of a whole site. Matching the refusal's text fails when no origin is reachable. A complete fix needs the token's position and an acknowledgement in SQL, and an error code in the wire protocol.
- **Test:** the expected failures of `test_spring_outage.py`.
