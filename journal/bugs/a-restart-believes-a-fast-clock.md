# Nodes that restarted with fast clocks expired keys early

**Found by** reading [the costs of the steady time](../steady-time.md#what-it-costs).

**How it showed.** All memory nodes stopped for a moment, and started with clocks 490 s ahead. A key with 480 s to live was gone at once.

**Cause.** A start believed its wall clock for a stop of up to ten minutes, on the ground that no other clock runs through a stop. But the machine's uptime does, unless it reboots.

**Fix.** The saved time names the machine's boot and its uptime. A start in the same boot steps no further than the uptime has gone. The wall clock's error then counts like a leap while the node runs.

| Option | Verdict |
| --- | --- |
| Make the ten minutes a setting | It only moves the bound, and a low value needs `weir clock accept` after each stop. |
| Also believe the uptime for a stop of over ten minutes | That would spare the command. But containers may have uptimes of their own, and the new rule can only make a step smaller than it was. |
| **Bound the step by the uptime** | Built. It needs level 4, since older releases take a longer file for damaged. |

**What remains.** After a reboot, a stop of one minute with clocks five minutes ahead leaves the same bytes and clocks as a stop of six minutes with right clocks. The manual promises that keys are on time after the second, so no rule can spare them in the first.

**Tests.** `test_nodes_that_start_minutes_ahead_expire_no_key` and `SteadyTimeTest.AStopWithoutARebootIsNoLongerThanTheMachineHasMeasured`. `test_nor_do_nodes_that_boot_minutes_ahead` is expected to fail.
