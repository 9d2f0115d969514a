# `up` left an edited uncached prefix without effect

- **Found by:** an independent test of the operator's tools.
- **Symptom:** `up --uncached-prefix` exited with 0, and the keys still came from caches.
- **Cause:** It published the file only after an earlier publication.
- **Fix:** It also publishes if a running node has another view.
- **Test:** `LocalCommandsIT.appliesAnEditedPrefixToRunningNodes`.
- **Cost:** One request to each running node.
