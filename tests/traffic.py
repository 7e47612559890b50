"""Recorded clients on every compute node, each in a thread of its own."""

import contextlib
import time
from concurrent.futures import Future, ThreadPoolExecutor
from random import Random
from threading import Event
from typing import Callable, ContextManager, Iterator

from cluster import Cluster, wait_until
from history import Call, Words
from recorder import PATIENCE_S, Connection
from workloads import Chain, Groups

# Makes the next commands for the connection with this id.
Source = Callable[[Random, int], list[Words]]


class Traffic:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.group_calls: list[Call] = []
        self.chain_calls: list[Call] = []
        self._addresses = {node["name"]: node["resp"] for node in cluster.nodes("compute")}
        self._chance = Random(f"traffic {seed}")
        self._groups, self._chain = Groups(), Chain()
        self._stop = Event()
        self._clients: list[Future[None]] = []

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        sources: list[tuple[Source, list[Call]]] = [
            *[(lambda chance, _: self._groups.batch(chance), self.group_calls)] * 2,
            (self._chain.write, self.chain_calls),
            (lambda chance, _: self._chain.read(chance), self.chain_calls)]
        with ThreadPoolExecutor(len(sources) * len(self._addresses)) as pool:
            self._clients = [
                pool.submit(self._client, address, source, history, Random(self._chance.random()))
                for address in self._addresses.values() for source, history in sources]
            try:
                yield
            finally:
                self._stop.set()
        for client in self._clients:
            client.result()

    def wait_for_service(self) -> None:
        """Returns once new writes, and new scans across ranges, have succeeded."""
        group_start, chain_start = len(self.group_calls), len(self.chain_calls)

        def served() -> bool:
            for client in self._clients:
                if client.done():
                    client.result()
            writes = [call for call in self.group_calls[group_start:] if call.writes]
            scans = [call for call in self.chain_calls[chain_start:] if call.words == Chain.SCAN]
            return all(sum(call.outcome == "OK" for call in calls) >= enough
                       for calls, enough in [(writes, 100), (scans, 5)])

        wait_until(served, PATIENCE_S)

    def connect(self, name: str) -> ContextManager[Connection]:
        """One more client of the groups."""
        return contextlib.closing(Connection(self._addresses[name], self.group_calls))

    @contextlib.contextmanager
    def late_requests(self, name: str) -> Iterator[Callable[[], None]]:
        """Connects to a node, and yields a function that sends it requests without waiting.

        In a stall the usual clients are stuck in calls from its start, which an old value would
        answer rightly. These requests can be newer than, say, a successor's writes.
        """
        address = self._addresses[name]
        histories = [self.group_calls, self.group_calls, self.chain_calls]
        with contextlib.ExitStack() as stack:
            reader, writer, scanner = connections = [
                stack.enter_context(contextlib.closing(Connection(address, history)))
                for history in histories]

            def send() -> None:
                reader.send(self._groups.reads()[-16:])
                writer.send(w for _ in range(10) for w in self._groups.batch(self._chance))
                scanner.send(w for _ in range(10) for w in self._chain.read(self._chance))

            yield send
            for connection in connections:
                connection.receive()

    def read_everything(self) -> None:
        for address in self._addresses.values():
            self._insist(address, self.group_calls, self._groups.reads())
            self._insist(address, self.chain_calls, [Chain.SCAN])

    def _insist(self, address: str, history: list[Call], reads: list[Words]) -> None:
        def answered() -> bool:
            reads[:] = [call.words for call in connection.call(reads) if call.outcome == "BUSY"]
            return not reads

        with contextlib.closing(Connection(address, history)) as connection:
            wait_until(answered)

    def _client(self, address: str, source: Source, history: list[Call], chance: Random) -> None:
        while not self._stop.wait(0.02):
            with contextlib.suppress(ConnectionError):
                with contextlib.closing(Connection(address, history)) as connection:
                    while not self._stop.is_set():
                        calls = connection.call(source(chance, connection.id))
                        refused = any(call.outcome == "BUSY" for call in calls)
                        time.sleep(0.02 if refused else chance.choice([0, 0, 0, 0.01]))
