# A past clock error made later terms equal

- **Found by:** a tester of failovers on real servers.
- **Symptom:** after one confirmation on a clock that was a day ahead, two standbys were promoted in turn. The first was served when it returned.
- **Cause:** both inherited a base above the clock, and so got the same number.
- **Fix:** a [term](../postgres-terms.md) stores its start time apart from its number.
- **Test:** `TermSimulationTest` with a past error, `ReplacedPrimaryIT.ordersPromotedCopyAfterSourceWhoseClockWasAhead`.
