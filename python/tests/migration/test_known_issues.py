"""Open bugs that need a cluster of their own. Only `pytest.fail` counts as the expected failure."""

import shutil
from pathlib import Path

import pytest
from BTrees.Length import Length
from cluster import Cluster, publish

import winnow
from migration.moving import Move, contents


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="import-resets-modification-times.md"
)
def test_an_import_keeps_the_time_of_an_undo_in_a_site_that_has_no_keeper(tmp_path: Path) -> None:
    """Release 0.3.0 migrated a site without one."""
    export = tmp_path / "site.jsonl"
    with Cluster(tmp_path / "a", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        move.finish_with(undone=Length())
        root = move.client.get(winnow.ROOT)
        move.client.transact(lambda it: it.write(winnow.ROOT, root.data, root.refs[:-1]))
        new = move.new()
        with new.manager:
            new.root["undone"].change(1)
        move.client.operator.undo(int(new.db.undoLog()[0]["id"]))
        before = contents(new)
        cluster.command("export", export)
    with Cluster(tmp_path / "b", offset=300) as cluster, Move("file", cluster, tmp_path) as move:
        cluster.command("import", export)
        after = contents(move.new())
    shutil.rmtree(tmp_path)
    assert after.keys() == before.keys()
    if after != before:
        pytest.fail("an object has its migrated time again")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="large-transactions.md")
def test_a_transaction_of_over_200_000_writes_is_undone(cluster: Cluster) -> None:
    with cluster.client() as client:
        folder = publish(client)
        writes = [winnow.api.Write(id=client.new_id()) for _ in range(200_000)]
        version, refs = client.get(winnow.ROOT).version, [it.id for it in writes]
        writes.append(winnow.api.Write(id=winnow.ROOT, version=version, refs=refs))
        request = client.new_request_id()
        client.prepare(request, [], parts=client.stage_all(request, writes, []))
        tid = client.finish(request).tid

        try:
            client.operator.undo(tid, may_detach=True)
        except winnow.TooLargeError as refusal:
            pytest.fail(str(refusal))

        assert list(client.get(winnow.ROOT).refs) == [folder]
