# A second region

## The problem

Two clusters on one database shared the reserved rows. Each cluster's gateways listed the other's in the roster, could not authenticate to them, and so held no lease. With 80 ms between the regions, the remote gateway's median read took 152 ms, and the home gateway's rose from 0.9 to 11 ms. Only one cluster could publish its members.

## Options

| Option | Result |
|---|---|
| One cluster across both regions | 24% of the home region's reads took over 50 ms. |
| The origin renames the reserved keys | A key's slot would differ between the clusters, which share the checkpoint's slot counts. |
| Keys by `cluster_id` | It needs no option. But a cluster that replaces another would no longer inherit its uncached prefixes. |
| **Keys by a name that the further cluster is given** | Chosen. A cluster without a name keeps its rows. |

Tokens needed no change: both clusters' origins take their positions from the same table.

The remote cluster's primary origins stay in the home region. A round holds the log's lock, and one whose statements were cut in transit would block the home region's rounds.

## Measurement

Network namespaces on one machine whose cores were 95% busy with other work, a router that adds an 80 ms round trip, and TLS. Each region has two gateways and two cache nodes, and gets 900 Java reads, 100 gateway reads and 20 commits a second. Three intervals of 10 s:

| p99, ms | Home | Remote |
|---|---|---|
| Java | 9.2, 10.8, 10.5 | 9.7, 11.8, 9.8 |
| Gateway | 13.2, 12.4, 11.8 | 11.3, 14.4, 10.8 |

Both gateways' medians were 1.3 ms. About 0.1% of the remote Java reads crossed the link: those of a key that the session had just written. With the link cut for 12 s, no call failed at home. Remote reads failed from 4.0 s until 0.6 s after its return. The 148,688 reads broke no promise.
