"""Whether the program under test was built with a sanitizer.

It then takes several times the cores, and keeps freed memory, so that resident size says nothing.
"""

from cluster import WEIR

UNDER_TSAN = b"__tsan_init" in WEIR.read_bytes()
SANITIZED = UNDER_TSAN or b"__asan_init" in WEIR.read_bytes()
# For clusters that get commands of several MiB. Under TSan a lane's turn for one of those outlasts
# the usual lease, and a lane that stands still for that long must fence its node.
LONG_TURNS = {"compute_args": "--lease-timeout=10s"} if UNDER_TSAN else {}
