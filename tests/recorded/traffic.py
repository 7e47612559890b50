"""Recorded clients on every compute node, each in a thread of its own."""

import contextlib
import time
from concurrent.futures import Future
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from threading import Event, get_ident
from typing import Callable, ContextManager, Iterable, Iterator, Sequence

from background import in_background
from recorded.bank import Bank
from recorded.check_books import Books
from recorded.check_groups import check_groups
from recorded.check_lasting import fold_dumps, fold_lasting
from recorded.check_snapshots import check_snapshots
from recorded.history import FENCE_S, Call, Words, check_outcomes, fence
from recorded.pagers import Interval, Pagers, next_page, opening, page
from recorded.recorder import CLOSED, PATIENCE_S, Connection, Server
from recorded.reference import named_keys, written_keys
from recorded.workloads import Chain, Groups
from waiting import wait_until

# Makes the next commands for the connection with this id.
Source = Callable[[Random, int], list[Words]]


@dataclass
class LateRequests:
    connections: list[Connection]
    send: Callable[[], None]


@dataclass(frozen=True)
class Shape:
    pause_s: float = 0  # A client rests this long for each call that it made.
    value_size_max: int = 3000
    mget_count: int = 10  # In one pipeline.
    pinned: Sequence[tuple[str, str]] = (Groups.INTERVAL, Chain.INTERVAL)  # By lasting snapshots.
    links_groups: bool = True
    has_bank: bool = False


class Traffic:
    """A client reconnects after an `excused` error."""

    CLIENTS_PER_SERVER = 5

    def __init__(self, servers: dict[str, Server], seed: int, prefix: bytes = b"",
                 excused: tuple[type[OSError], ...] = CLOSED, shape: Shape = Shape()) -> None:
        self._group_calls: list[Call] = []
        self._chain_calls: list[Call] = []
        self._lasting_calls: list[Call] = []
        self._bank = Bank(prefix) if shape.has_bank else None
        self._transfers: list[Call] = []
        self._audits: dict[str, list[Call]] = {name: [] for name in servers}
        self._feeds: dict[str, list[Call]] = {name: [] for name in servers}
        self._servers = servers
        self._prefix = prefix
        self._excused = excused
        self._pause_s = shape.pause_s
        self._chance = Random(f"traffic {seed}")
        self._groups = Groups(prefix, shape.value_size_max, shape.links_groups)
        self._chain = Chain(prefix, shape.mget_count)
        self._pagers = Pagers([self._interval(bounds) for bounds in shape.pinned],
                              lambda: self._groups.open_groups() + self._chain.links)
        self._stop = Event()
        self._clients: list[Future[None]] = []
        self._last_sent: dict[int, float] = {}  # By thread.
        self._absences: list[tuple[str, float, float]] = []

    def calls(self) -> list[Call]:
        return self._group_calls + self._chain_calls + self._lasting_calls + self._transfers + [
            call for calls in self._audits.values() for call in calls]

    def check(self, dumps: Iterable[Call] = ()) -> None:
        """Raises Violation unless the promises allow all that the clients saw and dumps hold."""
        if self._bank:
            dumps = self._check_bank(self._bank, list(dumps))
        calls = self._group_calls + self._chain_calls
        for absence in self._absences:
            fence(calls, *absence)
        check_outcomes(calls)
        keys = written_keys(calls)
        lasting = fold_lasting(self._lasting_calls, keys)
        lasting += fold_dumps(dumps, keys, self._chain.scan[1])
        of_chain = [read for read in lasting if read.words[1].startswith(self._chain.scan[1])]
        check_snapshots(self._chain_calls + of_chain)
        check_groups(self._group_calls + [read for read in lasting if read not in of_chain])

    def note_absence(self, name: str, began: float) -> None:
        """From then until now, the node has surely been unable to renew a lease, if it has one."""
        if name in self._servers:
            self._absences.append((self._servers[name].address, began, time.monotonic()))

    def save(self, path: Path) -> None:
        with open(path, "w") as file:
            file.write(f"Add {time.time() - time.monotonic():.6f} to a time to get Unix time.\n")
            file.writelines(f"{call}\n" for call in sorted(self.calls(), key=lambda c: c.sent))
            file.writelines(f"{call}\n" for calls in self._feeds.values() for call in calls)

    @contextlib.contextmanager
    def running(self) -> Iterator[None]:
        sources: list[tuple[Source, list[Call]]] = [
            *[(lambda chance, _: self._groups.batch(chance), self._group_calls)] * 2,
            (self._chain.write, self._chain_calls),
            (lambda chance, _: self._chain.read(chance), self._chain_calls),
            (self._pagers.commands, self._lasting_calls)]
        jobs = [partial(self._client, server, source, history, Random(self._chance.random()))
                for server in self._servers.values() for source, history in sources]
        jobs += self._bank_jobs(self._bank) if self._bank else []
        with in_background(jobs, self._stop) as self._clients:
            yield

    def wait_for_service(self) -> None:
        """Returns once new scans across ranges and new writes all over the keys succeed."""
        group_start, chain_start = len(self._group_calls), len(self._chain_calls)
        transfer_start = len(self._transfers)
        areas = [self._prefix + area.encode() for area in (*Groups.PREFIXES, *Chain.LINKS)]

        def served() -> bool:
            self._raise_failures()
            calls = self._group_calls[group_start:] + self._chain_calls[chain_start:]
            done = [call for call in calls if call.outcome == "OK"]
            keys = [named_keys(call.words)[0] for call in done if call.writes]
            paid = sum(call.outcome == "OK" for call in self._transfers[transfer_start:])
            if self._bank and paid < 50:
                return False
            return (sum(call.words == self._chain.scan for call in done) >= 5 and len(keys) >= 100
                    and all(any(key.startswith(area) for key in keys) for area in areas))

        wait_until(served, PATIENCE_S)

    def wait_for_reads(self) -> None:
        """Returns once new scans across ranges succeed."""
        start = len(self._chain_calls)
        wait_until(lambda: sum(call.words == self._chain.scan and call.outcome == "OK"
                               for call in self._chain_calls[start:]) >= 5, PATIENCE_S)

    def wait_for_answers(self) -> None:
        """Returns once every call so far has its answer or has lost its connection."""
        now = time.monotonic()

        def answered() -> bool:
            self._raise_failures()
            return min(self._last_sent.values()) > now

        wait_until(answered, PATIENCE_S)

    def connect(self, name: str) -> ContextManager[Connection]:
        """One more client of the groups."""
        return contextlib.closing(Connection(self._servers[name], self._group_calls))

    def insist(self, commands: Iterable[Words]) -> None:
        """Sends each command on groups until it is carried out, to any node: none may be frozen."""
        for words in commands:
            self._insist(words, self._group_calls)

    @contextlib.contextmanager
    def snapshot(self, bounds: tuple[str, str]) -> Iterator[None]:
        """One that outlasts the block. The clients read in it, and in the end all of it is read."""
        opened = self._insist(opening(self._interval(bounds), 3600), self._lasting_calls)
        snapshot = self._pagers.share(opened)
        yield
        words: Words | None = page(snapshot.id, snapshot.interval, 50)
        while words:
            words = next_page(self._insist(words, self._lasting_calls))
        self._pagers.withdraw(snapshot)
        self._insist((b"SNAPSHOT", b"CLOSE", snapshot.id), self._lasting_calls)

    @contextlib.contextmanager
    def late_requests(self, name: str) -> Iterator[LateRequests]:
        """Connects to a node, and yields the means to send it requests without waiting.

        In a stall the usual clients are stuck in calls from its start, which an old value would
        answer rightly. These requests can be newer than, say, a successor's writes.
        """
        histories = [self._group_calls, self._group_calls, self._chain_calls]
        with contextlib.ExitStack() as stack:
            reader, writer, scanner = connections = [
                stack.enter_context(contextlib.closing(Connection(self._servers[name], history)))
                for history in histories]

            def send() -> None:
                reader.send(self._groups.reads()[-16:])
                writer.send(w for _ in range(10) for w in self._groups.batch(self._chance))
                scanner.send(w for _ in range(10) for w in self._chain.read(self._chance))

            yield LateRequests(connections, send)
            for connection in connections:
                connection.receive()

    @contextlib.contextmanager
    def impatient_client(self, name: str, elsewhere: str) -> Iterator[Callable[[], None]]:
        """Yields the means to write to a silent node, give up, and write the same keys elsewhere.

        It takes no word for the fence: the first writes must come first because it waited.
        """
        keys = [group + b"x" for group in self._groups.open_groups()]

        def give_up() -> None:
            first.send(self._groups.overwrite(self._chance, key) for key in keys)
            time.sleep(FENCE_S)
            for call in self._group_calls:
                if call.connection == first.id:
                    call.fenced = time.monotonic()
            for key in keys:
                wait_until(lambda: second.call(
                    [self._groups.overwrite(self._chance, key)])[0].outcome == "OK", PATIENCE_S)

        with self.connect(name) as first, self.connect(elsewhere) as second:
            yield give_up
            first.receive()
            second.call((b"GET", key) for key in keys)

    def read_everything(self, name: str) -> bool:
        """Reads every key through one node. Returns false if a read was refused."""
        for history, reads in [(self._group_calls, self._groups.reads()),
                               (self._chain_calls, [self._chain.scan])]:
            with contextlib.closing(Connection(self._servers[name], history)) as connection:
                for start in range(0, len(reads), 64):
                    if any(c.outcome == "BUSY" for c in connection.call(reads[start:start + 64])):
                        return False
        return not self._bank or self._read_bank(self._bank, name)

    def read_keys(self, wanted: Callable[[bytes], bool]) -> bool:
        """Reads each written key that is wanted by itself. Returns false if one was refused."""
        with contextlib.ExitStack() as stack:
            readers = []
            for history in (self._group_calls, self._chain_calls):
                reads = [(b"GET", key) for key in written_keys(history) if wanted(key)]
                for start in range(0, len(reads), 64):  # Refusals are slow, so all wait at once.
                    reader = Connection(self._chance.choice(list(self._servers.values())), history)
                    readers.append(stack.enter_context(contextlib.closing(reader)))
                    reader.send(reads[start:start + 64])
            calls = [call for reader in readers for call in reader.receive()]
        return all(call.outcome == "OK" for call in calls)

    def _bank_jobs(self, bank: Bank) -> Iterator[partial[None]]:
        for name, server in self._servers.items():
            audits, feed = self._audits[name], self._feeds[name]
            self._insist((b"FEED", b"OPEN", *bank.interval), feed)
            sources: list[tuple[Source, list[Call]]] = [
                *[(lambda chance, _: bank.pay(chance), self._transfers)] * 2,
                (bank.reader(audits), audits), (bank.follower(feed), feed)]
            for source, history in sources:
                yield partial(self._client, server, source, history, Random(self._chance.random()))

    def _read_bank(self, bank: Bank, name: str) -> bool:
        feed = self._feeds[name]
        with contextlib.closing(Connection(self._servers[name], feed)) as connection:
            follow = bank.follower(feed)
            while isinstance(page := connection.call(follow(self._chance, 0))[0].reply, tuple):
                if not page[1]:
                    return self._insist(bank.scan, self._audits[name]).outcome == "OK"
        check_outcomes(feed)
        return False

    def _check_bank(self, bank: Bank, dumps: list[Call]) -> list[Call]:
        """Returns the dumps without its rows."""
        def part(dump: Call, inside: bool) -> Call:
            assert isinstance(dump.reply, tuple)
            return replace(dump, reply=tuple(
                word for key, value in zip(dump.reply[::2], dump.reply[1::2])
                if isinstance(key, bytes) and key.startswith(bank.interval[0]) == inside
                for word in (key, value)))

        books = Books(self._transfers)
        audits = [call for calls in self._audits.values() for call in calls]
        books.check_reads(audits + [part(dump, True) for dump in dumps], len(Bank.AREAS))
        for feed in self._feeds.values():
            books.check_feed(feed)
        return [part(dump, False) for dump in dumps]

    def _interval(self, bounds: tuple[str, str]) -> Interval:
        return self._prefix + bounds[0].encode(), self._prefix + bounds[1].encode()

    def _insist(self, words: Words, history: list[Call]) -> Call:
        def attempt() -> Call | None:
            server = self._chance.choice(list(self._servers.values()))
            with contextlib.suppress(*self._excused):
                with contextlib.closing(Connection(server, history)) as connection:
                    if (call := connection.call([words])[0]).outcome not in ("BUSY", "UNKNOWN"):
                        return call
            return None

        call = wait_until(attempt, PATIENCE_S)
        assert call
        return call

    def _raise_failures(self) -> None:
        for client in self._clients:
            if client.done():
                client.result()

    def _client(self, server: Server, source: Source, history: list[Call], chance: Random) -> None:
        while not self._stop.wait(0.02):
            with contextlib.suppress(*self._excused):
                with contextlib.closing(Connection(server, history)) as connection:
                    while not self._stop.is_set():
                        self._last_sent[get_ident()] = time.monotonic()
                        calls = connection.call(source(chance, connection.id))
                        refused = any(call.outcome == "BUSY" for call in calls)
                        rest = 0.02 if refused else chance.choice([0, 0, 0, 0.01])
                        if history is self._lasting_calls:
                            self._pagers.hear(chance, calls[0])
                            rest = 0.02
                        time.sleep(max(rest, self._pause_s * len(calls)))
