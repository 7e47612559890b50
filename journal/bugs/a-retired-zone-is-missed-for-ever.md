# A retired zone is missed for ever

An independent tester (a model), on what the journal admits, drained, stopped and declared lost all nodes of one zone of three. The status stayed `DEGRADED`, so `weir status --wait` never succeeded again.

The check counted the zones of lost nodes, since a zone that failed should be replaced. It could not tell one that was emptied on purpose.

`weir node lost` now takes a node out of its zone if it was drained and holds no copy. A zone that fails and is declared lost is still missed. Nodes that an earlier release retired keep their zone.
It costs nothing. `test_a_zone_that_was_drained_away_is_not_missed` shows it.
