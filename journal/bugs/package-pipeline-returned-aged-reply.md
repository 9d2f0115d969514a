# Python and Node returned a value over 5 s after it was replaced

- **Found by:** a tester of the client packages.
- **Symptom:** With the origins paused, a hit that was sent together with a miss came back up to 6.1 s stale.
- **Cause:** The gateway checks a reply when it writes it, but a pipeline returns none before its last. That affected every batch in Node, a session's `get_many`, and any `get_many` of over 1,000 keys.
- **Fix:** Each package has one module, `freshness`, which adds the time since sending to each reply's age. It repeats the expired reads, and refuses after three attempts. `GET` and `MGET` report no age, so their replies count as 4.5 s old, the most that a gateway writes.
- **Test:** `test_session.py` and `session.test.js` of the packages, which delay a reply on a simulated clock.
- **Cost:** A plain client's read that takes over 0.4 s is sent again as `DB.GET`. A read whose query takes over about 2.4 s each time, as with `primary`, can now be refused.
