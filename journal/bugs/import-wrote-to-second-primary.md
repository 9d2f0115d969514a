# `import` wrote to a second primary

- **Found by:** a tester of earlier leads.
- **Symptom:** while the cluster refused both servers, `import` wrote to the one that had been promoted by mistake.
- **Cause:** commands chose their server by a routing hint that prefers the later timeline.
- **Fix:** `PrimaryLocator` feeds its polls to `FailoverMachine`, and returns only a server that an origin would serve. `warm`, `explain` and `member` use it too.
- **Test:** `CommandDurabilityIT.importsNothingWhileTwoServersAcceptWrites`.
