# A dump overwrote a block device that was in use

**Found by** an independent tester (a model), on the operator's tools.

**Cause.** The device was opened like any file, and the kernel lets that succeed while another user holds it.

**Fix.** The dump claims the device with `O_EXCL`, through its descriptor, so that `dump - > DEVICE` is covered too.

**Wrong guess.** The first test mounted a loop device, and the old program did no harm: some kernels refuse writes to a mounted device. It did overwrite one that was held as swap or RAID holds it.

**Limit.** A device with a file system that is not mounted is overwritten, as asked.

**Test.** `test_a_block_device_that_is_in_use_is_left_alone` fails without the fix.
