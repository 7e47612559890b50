# A damaged copy lets the next node be stopped

An independent tester (a model) saw `weir status --wait` succeed while a copy had a damaged file. A rolling restart would then leave those keys with one readable copy.

The status listed the damage as a problem, but `complete` did not look at it. It now does. The cluster stays healthy, as the copy votes.
A scripted restart so waits for the repair, and stops if every copy is damaged. `StatusTest.ADamagedFileIsAProblemButHealthy` shows it.
