# A new owner's floor could pass an acknowledged pin

**Found by** reading the code, and then shown in the simulator.

**How it showed.** A pin and a split that moved it committed, and the owner died before it had told the replicas. The next owner could not commit its start record for over 3 s.
The replica that it did reach could then no longer read at the snapshot's position.

**Cause.** An owner holds its floor back for pins that are not applied. It knows them from the state at the end of its log, or from having logged them. A new owner knows of neither once a split has taken the pin away.

**Fix.** A replica keeps what the pins in its unapplied log need, whatever floor it is told. It has the whole adopted log before it hears a new owner's floor.

**Failed attempts.** Holding the floor back behind any unapplied split was considered. It would hold it for ranges without a snapshot too. A first test read through the owner and passed, as it reached another replica.

**Cost.** Not measured. It is one map entry for each unapplied pin.

**Test.** `Scenario.APinThatASplitMovedOutlastsANewOwnerThatIsSlowToCommit` in `src/testing/sim/scenarios/pins_test.cc`.
