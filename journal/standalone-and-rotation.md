# One process, and replacing credentials

## One process

The smallest cluster on PostgreSQL was five JVMs and 1.2 GiB. `standalone` runs the same four roles in one JVM, over loopback sockets. Calls in memory would save packets, but would be a second transport to test.

One run, with 200,000 rows of 1 KB and the default 64 MiB of cache, read by `redis-benchmark` on a busy machine:

| After | Resident memory |
|---|---|
| The start | 201 MiB |
| 150,000 reads of 1,000 keys | 217 MiB |
| 300,000 reads of all keys, and 40,000 updates | 301 MiB |

It uses the serial collector, whose heap grows only when it is full, and returns the C library's free memory every 5 s. Neither was measured by itself.

## Replacing a credential

| Option | Why not, or why |
|---|---|
| One command with `--overlap 1h` | A timer guesses when the last holder has changed. |
| Nodes reread the files | A connection that presented a leaked value would stay open. |
| **Three steps with rolling restarts** | Each is checked against what the running nodes have loaded. |

Two steps would do for applications, but not for the node credential: a restarted node would present the new value to nodes that do not accept it yet. The same holds for the monitoring credential, with which `restart` itself polls. So all five credentials use three.
