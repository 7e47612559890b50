# A batch on a slow link ended as `kUnknown` or `kBusy`

An independent tester (a model), on clients, sent one batch from a C++ client over 100 Mbit/s, with no fault. Of 10,000 puts of 10 kB, about 4,140 got `kUnknown`.
Of 60,000 puts of 300 bytes, up to 5,696 got `kBusy` when a range moved meanwhile.

A call's patience ran from its issue, so it was used up in the client's own queue. After 5 s the call was abandoned, and after 1 s it followed no redirect.

Calls travel in order. So one that was sent after all that have been answered may still be on its way, and `Dispatcher::ExcuseWait` takes the time until the last such answer off its age.
Patience runs again once the lane stops answering, or answers a later call. The kernel's buffers hold part of the queue, so the client's unsent bytes alone would not tell.
Waits of under 150 ms count as before, and so do all from the ninth attempt on. That keeps the limits where there is no owner.

The cost is that a call behind a long queue is answered late, where it used to fail. Redis ports share the code.

The tests are `SlowBatchTest.*`. Without the fix, 501 of their 800 writes succeeded.
