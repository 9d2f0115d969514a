# `restore` missed a member whose admin port was unreachable

- **Found by:** a review of the operator's commands.
- **How it showed:** `restore --id` exited with 0 although another member ran. Running members replace a restored directory, so a restore of one member after another restored nothing.
- **Cause:** any failure of the admin request counted as a stopped member.
- **Fix:** `restore` also refuses while a member's own port accepts connections, which includes a paused process. An unreachable host still counts as stopped: a stopped container looks the same, and a member that is cut off cannot undo a restore of the other two.
- **Test:** `BackupIT.restoresOnlyIntactBackupToStoppedMembersWhileOtherNodesRun`.
- **Cost:** up to 3 s for each unreachable host.
