# A C++ batch of dependent transfers crawls

**Found by** a model tester.

**How it showed.** One party issued a batch of transfers among ten accounts. The rate fell from 960 a second with 500 of them to 18 with 200,000.

**Cause.** Each write that ended woke a review of all that waited for their turn, and the dispatcher then paused for 500 ns for each that it had looked at.

**Fix.** While a party's lines move, its waiting writes are kept out of the reviews, and the lines name those that may begin. If none succeeds between two looks 250 ms apart, they return, so that their patience ends as before. The first build went by the age of the last success, and made 2 transfers a second on a busy machine: the review that parked 100,000 writes itself took long enough to bring them back.

**Tests.** `TurnsTest.ALongRowIsNotLookedAtAgainAndAgain` counts the looks, and `ARowThatStopsMovingIsRefusedTogether` checks the patience.
