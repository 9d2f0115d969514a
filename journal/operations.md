# Running and operating a cluster

## Decisions

These options were compared by reasoning, not by measurement.

| Problem | Chosen | Rejected |
|---|---|---|
| Children must die with their owner, even if paused | A watchdog shell kills them when its pipe closes. A child runs only after its pid is registered. | Shutdown hooks miss SIGKILL. A paused child cannot watch its input. A parent death signal follows the parent's thread, not its process. |
| Several clusters share a machine | Blocks of 64 ports below the ephemeral range, held by a listening socket | A port from binding to 0 can go to an outbound connection while its node is down. |
| Two operators change the members from different copies of the file | The file records the version it last published, and the write is conditional | If the last writer wins, a removed node returns silently. |
| An import fails halfway through a file | Validate everything, then commit | Streaming leaves a partial import. |

## Bugs found

| Bug | Found by | Fix |
|---|---|---|
| `cluster.json` was empty after a power loss; the configuration and secrets were written the same way | Cutting a machine's power | Sync the file and its directory around the rename |
| The hottest keys were arbitrary cold ones, because near caches absorbed the hot ones | Looking at the status page under a load with known hot keys | Clients report one in 1,021 near cache hits |
| A spreadsheet's `Total` row was imported as a product, and emoji were stored as escapes | Importing 109 variants of two sample files | Reject the row; write UTF-8 |
| Import removed spaces that belonged to a cell | Reading the parser's options | Remove them only if the header has them too |
| Prometheus dropped a gauge whose name equalled a counter's without `_total` | Scraping with a real Prometheus and reading the logs | The two need different names |
