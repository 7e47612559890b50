"""Threads that work while a test's block runs."""

import contextlib
from concurrent.futures import Future, ThreadPoolExecutor
from threading import Event
from typing import Callable, Iterator, Sequence


@contextlib.contextmanager
def in_background(jobs: Sequence[Callable[[], None]], stop: Event) -> Iterator[list[Future[None]]]:
    """Gives each job a thread. Afterwards sets `stop`, waits for them and raises their errors."""
    with ThreadPoolExecutor(len(jobs)) as pool:
        futures = [pool.submit(job) for job in jobs]
        try:
            yield futures
        finally:
            stop.set()
    for future in futures:
        future.result()
