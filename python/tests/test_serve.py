"""A whole database in one process."""

import contextlib
import json
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import CHECKOUT, Cluster, await_reclaimed, publish, until

import winnow


@contextlib.contextmanager
def served(cluster: Cluster, *options: str) -> Iterator["subprocess.Popen[str]"]:
    command = [str(CHECKOUT / "winnow"), "serve", "--dir", str(cluster.folder), *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            assert any("only one copy" in line for line in process.stdout)
            yield process
        finally:
            process.kill()


def refusal(cluster: Cluster, *words: str) -> str:
    command = [str(CHECKOUT / "winnow"), *words, "--dir", str(cluster.folder)]
    ended = subprocess.run(command, capture_output=True, text=True)
    assert ended.returncode == 1
    return ended.stderr


@pytest.mark.timeout(900)
def test_it_outlives_a_kill_reclaims_and_grows_into_a_cluster(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path / "site", offset=96)
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, cluster.folder)
        stack.push(cluster)
        with served(cluster, f"--port={cluster.port}", "--memory-mib=2048") as process:
            whole = json.loads((cluster.folder / "cluster.json").read_text())
            part = json.loads((cluster.folder / "application.json").read_text())
            assert {it["pid"] for it in whole["nodes"]} == {process.pid}
            assert whole["token"] not in json.dumps(part)
            site = stack.enter_context(winnow.Client(part["gateways"], part["applicationToken"]))
            operator = stack.enter_context(winnow.Client(whole["gateways"], whole["token"]))
            assert "already running" in refusal(cluster, "serve")
            assert "one process" in refusal(cluster, "up", "--stores=2")
            assert "The cluster has version" in cluster.command("upgrade", "--finalize")
            kept, dropped = publish(site, b"kept"), publish(site, b"dropped")

        with served(cluster, "--grace=3d") as process:
            assert site.status().grace_ms == 3 * 24 * 3_600_000
            assert site.get(dropped).data == b"dropped"
            site.transact(lambda it: it.unlink(winnow.ROOT, dropped))
            await_reclaimed(operator, dropped)
            process.terminate()
            assert process.wait() == 143

        cluster.command("up", "--stores=2")
        until(lambda: [it.copies for it in site.status().nodes if it.role == "store"] == [1, 1])
        until(lambda: site.status().healthy)
        assert site.get(kept).data == b"kept"
        assert "Start it with 'winnow up'" in refusal(cluster, "serve")
