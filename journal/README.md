# The journal

Each file records one design decision: the problem, the options that were tried with their numbers, and the wrong guesses.
A file describes the code as it was then. [The manual](../README.md#documentation) describes it as it is now. [`bugs/`](bugs) has a note on each bug.

## Writes and replication

- [Replication: where the build departs from the first design](replication.md)
- [Acknowledging from disk or from memory](acknowledging.md)
- [Admission](admission.md)
- [Retrying a write: numbers that follow the clock](write-retries.md)
- [Guards and WATCH](guards.md)
- [Counters and appends](counters.md)
- [Counting a DEL beside its commit](counted-erases.md)
- [Fencing a node's own clients: terms, and deadlines by the owner's clock](fencing-sessions.md)
- [Calls that reach a replica late](late-calls-to-replicas.md)
- [What a journal commit costs](journal-commits.md)
- [Witnesses in the pool](witness-design.md)
- [Transactions across groups](transactions.md)
- [The hops of a transfer](hops-of-a-transfer.md)
- [Checking transactions](checking-transactions.md)
- [Expiry in transactions across groups](expiry-across-groups.md)
- [One record of a key](one-record-of-a-key.md)

## Reads and snapshots

- [Lookup paths](lookup-paths.md)
- [Which replica serves a read](choosing-a-replica.md)
- [The GETs of one key in a deep pipeline](ordering-reads.md)
- [Commands that wait for each other](dependent-commands.md)
- [Cold reads](cold-reads.md)
- [Writes beside a flood of cold lookups](cold-floods.md)
- [Which replica answers a cold lookup](declining-cold-lookups.md)
- [Snapshots that leave writers alone](snapshots.md)
- [Reads and order beside transactions across groups](cuts.md)
- [Transactions that a recovery cuts](cut-transactions.md)
- [A question about a route made flushes half as large again](probes-and-floors.md)

## The store

- [The memtable index](memtable-index.md)
- [Pool memory without page faults](arena.md)
- [Files in memory](file-cache.md)
- [Four bytes a key](index-size.md)
- [Storing keys by their differences](key-prefixes.md)
- [Compressing blocks on their way to the disk](compression.md)
- [When to merge](merge-policy.md)
- [What a merge moves](what-a-merge-moves.md)
- [Flushing and merging once, and shipping the files](shipping-files.md)
- [Sharing the disk between the journal and the rest](sharing-the-disk.md)
- [Getting the disk under 1.6 times the live bytes](space.md)
- [The store's share of the CPU](store-cost.md)
- [Keeping split-off keys dead after a join](widening.md)

## Expiry, the feed and backups

- [Expiry and range deletes](expiry.md)
- [Purging](purge.md)
- [The change feed](change-feed.md)
- [Dump and restore](backup.md)
- [Continuous backup](continuous-backup.md)
- [A secondary cluster](secondary-cluster.md)
- [One check for a promotion](one-check-for-a-promotion.md)
- [Keeping a secondary's role, time and point](secondary-roles.md)
- [Readiness, and times in the feed](readiness-and-times.md)
- [A steady time that outlasts a restart](steady-time.md)
- [A time to live without a round trip](presumed-lives.md)
- [Three copies of the feed's log](feed-copies.md)
- [Which pages of a base count](pages-of-a-base.md)

## Fail-over

- [Leases: who notices a dead owner, and who takes over](leases.md)
- [Leases for 60 nodes: three watchers, and one herald](watchers.md)
- [Hiding a stalled owner](hiding-a-stalled-owner.md)
- [Standbys: what was built to hide a stalled owner](standbys.md)
- [Standbys on separate machines](standbys-on-separate-machines.md)
- [A take-over in two round trips](short-take-over.md)
- [Planned stops](planned-stops.md)
- [A connection that a lost packet holds](stuck-connections.md)
- [Finding a key's owner](finding-owners.md)
- [Calling the roll only for those who need it](calling-the-roll.md)
- [A standby waits for as long as a take-over takes](patient-standbys.md)

## Lost disks, repair and recovery

- [Who may vote](who-may-vote.md)
- [Noticing losses](noticing-losses.md)
- [One superblock in each half](superblock.md)
- [Clean stops](clean-stops.md)
- [Quick restarts of a memory node](quick-restarts.md)
- [What an error from the disk means](disk-errors.md)
- [Repair and catch-up](repair.md)
- [Scans past damage](scans-past-damage.md)
- [Comparing replicas](digests.md)
- [When a copy may be freed](freeing-copies.md)
- [Bounding removal marks](removal-marks.md)
- [A recovery founds a new range from the latest copy of each key](recovery-by-founding.md)
- [Searching the memory nodes for some keys](searching-by-keys.md)
- [Missing evidence counts against a copy](old-disks.md)
- [A node that took no part in a recovery never joins again](histories.md)
- [A compute node asks the memory nodes before it believes etcd](hearing-the-memory-nodes.md)
- [Serving without etcd](serving-without-etcd.md)

## Ranges and their places

- [The planner](planner.md)
- [Where copies go](placing-copies.md)
- [Room for new copies, and zones that fail](room-for-copies.md)
- [Changing a replica set](replica-changes.md)
- [Joining ranges](joins.md)
- [Fewer, larger ranges](large-ranges.md)
- [The planner goes by shares, and cuts where a sample divides the load](shares-and-surges.md)
- [A memory node gets no more than it keeps up with](slow-memory-nodes.md)
- [A compute node's load follows its round trips](slow-spells.md)
- [Ranges leave slow nodes, and nothing else moves meanwhile](resting.md)

## Redis clients

- [Stock clients](stock-clients.md)
- [The proxy, its lease, and readiness](proxy.md)
- [Ordering pipelined commands](pipelined-ordering.md)
- [Pooled Redis connections](pooled-connections.md)
- [Greedy clients and 10,000 connections](greedy-clients.md)
- [Refusing Redis clients under overload](redis-overload.md)
- [What RESP costs](resp-cost.md)
- [One rule for late Redis writes](late-writes.md)
- [True births, and owners that remember exactly](true-births.md)
- [When a Redis write is born](births.md)
- [Long work is born anew](long-work-born-anew.md)
- [Guarded users](guarded-users.md)
- [A port that misses some copies](missed-copies.md)
- [A Redis connection's window](redis-window.md)
- [What limits the Redis peak](redis-peak.md)
- [One rule for a Redis port's own refusals](one-rule-for-the-port.md)

## Loops, connections and overload

- [The event loop: epoll or io_uring](event-loop.md)
- [Threads and batches](threads-and-batches.md)
- [Bounded turns, and a cadence of sends](bounded-turns.md)
- [One connection for all lanes of two nodes](shared-connections.md)
- [One rule for overload](one-overload-rule.md)
- [One memory budget for each node](memory-budget.md)
- [Descriptors](descriptors.md)
- [Injecting two microseconds](injected-latency.md)
- [Lanes that turn in phase](lanes-in-phase.md)
- [Messages, and the length of a period](messages-and-periods.md)

## Speed and scale

- [The baseline](baseline.md)
- [What the client and the load generator cost](client-cost.md)
- [What a compute node's lanes cost](cost-of-a-lane.md)
- [What a record costs, from the owner's log to the replica's index](cost-of-a-record.md)
- [What the fixes cost together](cost-of-the-fixes.md)
- [Every command, timed](width.md)
- [Measuring the peers fairly](peers.md)
- [The benchmark's workload and clock](benchmark-workload.md)
- [The benchmark's checker](benchmark-checker.md)
- [Separate machines, and a network that jitters](jittery-networks.md)
- [0.1 on separate machines](0.1-on-separate-machines.md)
- [0.2 against 0.1.3 on one machine](0.2-against-0.1.3.md)
- [The tail on separate machines](the-tail-on-separate-machines.md)
- [What one machine can carry with 60 nodes](sixty-processes.md)
- [Three hundred processes, and a plan for a thousand](three-hundred-processes.md)
- [Six billion keys](six-billion-keys.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [What a command waits for in a proxy, at full size](a-command-through-a-proxy.md)
- [Figures of earlier builds](figures-of-earlier-builds.md)
- [Frames in the client](client-frames.md)
- [Batches at the owner](batches-at-the-owner.md)
- [Link-time and profile-guided optimization](build-flags.md)
- [Bursts of prefetches, and the rest of a memory node's CPU](bursts-of-prefetches.md)
- [Prefetches that the compiler dropped](dropped-prefetches.md)
- [Redis commands in small batches](small-batches.md)
- [What large values cost](cost-of-large-values.md)
- [Copies that avoid `rep movsb`](string-instructions.md)
- [What flushes and sweeps cost in a steady state](flushes-and-sweeps-in-steady-state.md)
- [What bounds the peak on one machine](peak-on-one-machine.md)
- [Why a cluster on one machine falls behind](falling-behind.md)
- [What the fixes of 0.6.0 cost](cost-of-the-fixes-in-0.6.md)

## Running a cluster

- [etcd through its JSON gateway](etcd-gateway.md)
- [Keeping etcd from filling up, and leases from running out](etcd-history.md)
- [Reading flags and the settings file](settings-file.md)
- [Watching without slowing the writes](watching.md)
- [TLS](tls.md)
- [Users](users.md)
- [One .deb, an archive, and a shared client](packaging.md)
- [Upgrading without a stop](rolling-upgrades.md)
- [Each release's formats are on record](records-of-releases.md)
- [The stored formats of 0.2](formats-of-0.2.md)
- [The wire of 0.2](wire-of-0.2.md)
- [A password that its hash does not give away](passwords.md)

## Testing and the source

- [The simulator and the models](simulator.md)
- [Simulating faults beyond the promises](beyond-the-promises.md)
- [A million seeds](million-seeds.md)
- [Modelling the voting rule](voting-model.md)
- [Fuzzing the parsers](fuzzing.md)
- [Recording dumps, counts and declined lookups](recorded-dumps.md)
- [Recording joins, lasting snapshots and overload](recorded-joins.md)
- [A review of tests that were changed](loosened-tests.md)
- [How long CI takes](ci-time.md)
- [The layout of the source, and its names](source-layout.md)
- [A manual for a newcomer](the-manual.md)
- [Where no fix exists](where-no-fix-exists.md)
- [An independent check of 0.5.0](independent-check-of-0.5.md)
- [An independent check of batches, witnesses and the roll call](independent-check-of-batches.md)
- [An independent check of transactions and the secondary](independent-check-of-transactions.md)
- [An independent check of the release](independent-check-of-the-release.md)
