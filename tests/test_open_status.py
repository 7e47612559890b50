"""Known issues of `weir status`."""

from open_bugs import open_bug, promise


@open_bug("the status does not name the snapshots that keep a dump from opening its own")
def test_the_status_names_a_snapshot_to_close_when_a_range_has_too_many(cluster):
    client = cluster.patient()
    pipe = client.pipeline(transaction=False)
    for _ in range(300):
        pipe.execute_command("SNAPSHOT", "OPEN", "", "", "TTL", 3600)
    pipe.execute(raise_on_error=False)
    promise("SNAPSHOT CLOSE" in str(cluster.status()["problems"]), "the status names none")
