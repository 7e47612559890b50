"""Known issues of bulk loads."""

import os
from concurrent.futures import ThreadPoolExecutor

from open_bugs import open_bug, promise
from waiting import wait_until


def errors_of(client, commands):
    pipe = client.pipeline(transaction=False)
    for command in commands:
        pipe.execute_command(*command)
    return [reply for reply in pipe.execute(raise_on_error=False) if isinstance(reply, Exception)]


@open_bug("a put that waits for full disks holds up other clients' deletes in its group", race=True)
def test_deletes_go_on_beside_a_load_that_waits_for_full_disks(new_cluster):
    new_cluster.up(compute=1, compute_lanes=1, disk_limit="24MiB")
    client, errors = new_cluster.redis(), []
    wait_until(lambda: "full" in str(errors_of(client, [("SET", os.urandom(8).hex(),
                                                         os.urandom(100_000))]))
               and new_cluster.status()["ranges"][0]["full"], pause=0)
    with ThreadPoolExecutor(1) as pool:
        load = pool.submit(errors_of, new_cluster.redis(),
                           [("SET", f"{{g}}{number}", bytes(300)) for number in range(200)])
        while not load.done():
            errors += errors_of(client, [("DEL", "{g}other")])
    promise(not errors, errors)
