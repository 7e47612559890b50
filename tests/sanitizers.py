"""Whether the program under test was built with a sanitizer.

It then takes several times the cores, and keeps freed memory, so that resident size says nothing.
"""

from cluster import WEIR

SANITIZED = any(name in WEIR.read_bytes() for name in (b"__asan_init", b"__tsan_init"))
