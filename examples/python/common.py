"""What both examples need of redis-py."""

import os
from collections.abc import Sequence

import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

Words = Sequence[object]


def connect(address: str) -> redis.Redis:
    """A cluster with TLS and users also needs the three variables that README.md names."""
    host, port = address.rsplit(":", 1)
    ca_file = os.getenv("EXAMPLE_CA_FILE")
    return redis.Redis(host, int(port), decode_responses=True, retry=Retry(NoBackoff(), 0),
                       username=os.getenv("EXAMPLE_USER"), password=os.getenv("EXAMPLE_PASSWORD"),
                       ssl=bool(ca_file), ssl_ca_certs=ca_file)


def transact(client: redis.Redis, commands: Sequence[Words], conditions: Words) -> bool:
    """Returns whether the conditions held. redis-py's own transactions cannot give EXEC any."""
    pipeline = client.pipeline(transaction=False)
    pipeline.response_callbacks = {}  # They would take QUEUED for a result.
    for words in ["MULTI"], *commands, ["EXEC", *conditions]:
        pipeline.execute_command(*words)
    replies = pipeline.execute(raise_on_error=False)
    for reply in replies:
        if isinstance(reply, Exception):
            raise reply
    return replies[-1] is not None


def unchanged(key: str, value: str | None) -> Words:
    """The condition that the key still is as it was read."""
    return ["NX", key] if value is None else ["IFEQ", key, value]
