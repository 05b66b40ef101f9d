# The usage history had more appends than the log (a checker's mistake)

**Found by** a model whose checker compared each tenant's usage with its final log, after recoveries that had lost appends. It reported 19 tenants in one run.

**Reproduction.** On three processes, the fsyncs of node 3 took 20 s while node 2 stored 210 appends of a tenant, and copied its usage history to node 3. Nodes 1 and 2 then lost their disks.
The recovery reported the loss from offset 66. The history had 210 appends and the log 66, and five more appends made that 215 and 71.

**Verdict.** The history is right. Each of the 210 was stored and acknowledged in the minute that counts it, and counts once. It describes the traffic, so a trim does not lower it either.
The checker had assumed that the final log has every append that was ever stored.

**Change.** That checker now adds the appends that the recoveries have lost. [Monitoring](../../docs/monitoring.md#usage-history) names the case. The product is unchanged.

**Not repeated.** Eight more runs of that checker never had a count above the log's, because the files of the leaders were lost with their disks. So the 19 reports were not compared with the lost appends.
