# A notice demoted a primary needlessly

**Found by** a tester (a model), and by reading.

**How it showed.** In two ways, each after the operator had made the old primary writable again on purpose.

- Old copies of a notice and of the backup's answer were put back, and the backup started.
- A promotion had stopped the primary and left its notice. It and the backup were killed, the switch was called off, and the backup started. No cluster took writes then.

**Cause.** Only the folder recorded that a notice had been heeded. And a notice both named the successor and ordered a demotion, although a primary that has just been stopped needs no order while its secondary is still read-only.

**Fix.** An order is now a random number in the notice. The backup records it in the primary's etcd once it has heeded it. A promotion that has stopped the primary leaves its notice without an order, and adds one once it is writable. Each repeated promotion gives a new order.

**Not chosen.** A mark in the phase would change a stored format, and hold only the last notice. The term alone will not do as the mark: a promotion whose backup is down uses an old term, and its order would pass for heeded.

**What is left.** If etcd is away or has lost the record too, the backup demotes once more, which is the lesser harm. A promotion with `--without-primary` must order the demotion first, so if it is killed just then, it has to be run again.

**Tests.** `test_a_notice_that_is_put_back_stops_no_primary`, which was expected to fail, and `test_a_switch_can_be_called_off_after_a_notice_that_the_backup_never_saw`.
