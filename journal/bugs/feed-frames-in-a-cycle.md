# Two cache nodes forwarded feed frames in a cycle

- **Found by:** a reader of the feed's design. Reproduced in simulation only.
- **Symptom:** A client received 10,000 frames a second instead of 20. The old frames counted as progress, so neither node looked for another source.
- **Cause:** Each node chose its source by its own member list. Two lists had different orders and both parents had failed, so each node took the other for a root.
- **Fix:** A node's subscription carries its depth in the tree, and a node serves only subscribers that are deeper. It checks that again when its own list changes. A refused node collects the feed itself.
- **Test:** `FeedCycleTest`.
- **Cost:** Four bytes in each subscription. A node of an earlier release neither reports nor checks a depth, so a cycle through such a node remains possible during an upgrade.
