"""Open bugs of `weir recover --accept-loss`."""

from open_bugs import open_bug, promise
from test_promises import in_own_process
from test_recovery import recover_during_a_partition


def with_most_memory_nodes_cut_off(folder):
    promise(b"old" not in recover_during_a_partition(folder, spare_is_known=False),
            "the old side answered with an overwritten value")


@open_bug("a running owner that is declared lost serves on, if it reaches most memory nodes")
def test_given_up_nodes_stop_serving_although_they_were_the_majority(tmp_path):
    in_own_process(with_most_memory_nodes_cut_off, tmp_path)
