"""The commands of docs/redis-habits.md get the replies that it shows."""

import re
import time
from pathlib import Path

import pytest

pytestmark = pytest.mark.long_lease

PAGE = (Path(__file__).parents[1] / "docs/redis-habits.md").read_text()


def shown(reply):
    return " ".join(map(shown, reply)) if isinstance(reply, list) else str(reply)


@pytest.fixture
def client(shared_cluster):
    made = shared_cluster.patient(decode_responses=True, single_connection_client=True)
    made.response_callbacks = {}
    return made


def test_the_page(client):
    exchanges = re.findall(r"^> (.*)\n(.*)", PAGE, re.MULTILINE)
    assert len(exchanges) > 20
    for command, reply in exchanges:
        assert shown(client.execute_command(*command.split())) == reply, command


def test_time(client):
    before = time.time()
    seconds, micros = map(int, client.execute_command("TIME"))
    assert micros < 1e6 and before - 1e-5 <= seconds + micros / 1e6 <= time.time()
