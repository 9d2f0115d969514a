# The database fallback saw neither lost commits nor a second primary

- **Found by:** a review of the fallback.
- **How it showed:** after a restore during an outage, a user read an older value with no error. While origins refused with `second_primary`, the fallback read the old primary.
- **Cause:** only origins compared a token with the history, and only origins see several servers. To a client, their refusal is a probe that timed out.
- **Fix:** Spring and Django pass the user's token to `require_token_position`. A physical copy has the positions through its last batch, or through the fork of an earlier history. Any other copy has none. An origin that refuses a writable server because of another one stores that in `history.refused_stamp`, which `read_values` checks. An origin that serves the server clears it, and so does `confirm_primary()`.
- **Test:** `test_spring_outage.py`, `test_fallback.py`, `ReadValuesIT.refusesOnlyTokenBeyondTheForkOfPromotedServer`, and the tests whose names begin with `fallbackRefusesServer`.
- **Cost:** one more statement in each read of the fallback, and one that normally writes nothing every 5 s in each origin. An affected user is refused until the cache returns, because only the cache can replace a token.

## Options that failed

| Option | Why not |
|---|---|
| Refuse unless `has_current_history()` | It ends the fallback after every restart of PostgreSQL, including that of a whole site. |
| Match the refusal's text | It fails when no origin is reachable. |
| Let the stored refusal expire | The old primary would be read again once the origins stop. |

## What stays open

If no origin sees the promotion, nothing tells the old primary. Its state is then the same as when its standby has stopped, and the fallback must answer in that case. `test_fallback_limits.py` is expected to fail.
