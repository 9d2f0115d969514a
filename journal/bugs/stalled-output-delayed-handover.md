# A leader whose output was on its stalled disk handed over late

- **Found by:** an independent test of the built-in store.
- **How it showed:** with the node's output in a file on the frozen file system of its data, no commit succeeded for 5.3 to 5.8 s, instead of about 1 s.
- **Cause:** `FailoverAgent.resignOnDiskStalls` logged a warning before the transfer, and blocked in that write.
- **Fix:** it logs once the member no longer leads.
- **Test:** `FailoverIT.leaderThatStallsBeforeFirstCommitResignsBeforeItLogsAndIsNotElectedAgain` checks that the warning follows the resignation. The handover was timed with real processes.
- **Cost:** none. A stalled leader that cannot hand over [steps down](stalled-new-leader-kept-leadership.md), and then logs it too.
