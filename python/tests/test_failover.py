import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster, await_failure, increment, needs, publish, until
from proxies import CONTENT_TYPE, Handler, answer, forward, lose_reply, nginx, response, serving

import winnow
from winnow import api
from winnow._gateway import Doubt, Gateway

# What a gateway that has lost the ledger does: it keeps its connections, and refuses each call.
CUT_OFF = answer(
    response(503, api.Failure(error="UNAVAILABLE", message="cut").SerializeToString(), CONTENT_TYPE)
)
SILENT = answer()


def count_through(client: winnow.Client, *faults: AbstractContextManager[None]) -> None:
    """Each increment must be made once, and the feed must show each once and in order."""
    counter = publish(client, b"0")
    made: list[int] = []
    followed: list[int] = []
    stop = threading.Event()

    def count() -> None:
        while not stop.is_set():
            made.append(increment(client, counter))

    def follow() -> None:
        for reply in feed:
            followed.extend(it.tid for it in reply.commits if counter in it.written)

    def await_progress() -> None:
        goal = len(made) + 20
        until(lambda: len(followed) >= goal or any(it.done() for it in threads))

    with ThreadPoolExecutor(4) as pool, client.subscribe(client.read([])) as feed:
        threads = [pool.submit(it) for it in (follow, count, count, count)]
        try:
            for fault in faults:
                await_progress()
                with fault:
                    await_progress()
        finally:
            stop.set()
        for thread in threads[1:]:
            thread.result()
        until(lambda: feed.position.tid >= max(made) or threads[0].done())
    threads[0].result()
    assert int(client.get(counter).data) == len(made) >= 40
    assert followed == sorted(made)


def test_each_gateway_is_killed_in_turn(cluster: Cluster, client: winnow.Client) -> None:
    count_through(client, cluster.killed("gateway-1"), cluster.killed("gateway-2"))


def test_each_gateway_is_frozen_in_turn(cluster: Cluster, client: winnow.Client) -> None:
    count_through(client, cluster.frozen("gateway-1"), cluster.frozen("gateway-2"))


def test_a_gateway_is_killed_behind_nginx(cluster: Cluster, tmp_path: Path) -> None:
    needs(shutil.which("nginx"), "nginx")
    with nginx(tmp_path, cluster.ports) as url, cluster.client(url) as client:
        count_through(client, cluster.killed("gateway-1"))
        with pytest.raises(winnow.TooLargeError, match="413"):
            client.commit([api.Write(id=client.new_id(), data=bytes(20 << 20))])


@pytest.mark.parametrize("bad", [CUT_OFF, SILENT], ids=["cut off", "silent"])
def test_a_load_balancer_gets_to_choose_again(cluster: Cluster, bad: Handler) -> None:
    with serving(bad, bad, forward(cluster.ports[0])) as url:
        assert cluster.client(url, attempt_timeout=0.3).status().tid


@pytest.mark.parametrize("bad", [CUT_OFF, SILENT], ids=["cut off", "silent"])
def test_each_address_of_a_name_is_tried(
    cluster: Cluster, bad: Handler, monkeypatch: pytest.MonkeyPatch
) -> None:
    resolve = socket.getaddrinfo

    def resolve_both(host: str, port: int | None, *_: int, **__: int) -> list[object]:
        hosts = ["127.0.0.1", "127.0.0.2"] if host == "gateways.test" else [host]
        return [found for it in hosts for found in resolve(it, port, type=socket.SOCK_STREAM)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_both)
    with serving(bad) as url:
        port = int(url.rpartition(":")[2])
        with serving(forward(cluster.ports[0]), host="127.0.0.2", port=port):
            for _ in range(10):
                client = cluster.client(f"http://gateways.test:{port}", attempt_timeout=0.3)
                assert client.status().tid


def test_a_silent_gateway_gets_no_further_calls(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    tried: list[str] = []
    send = Gateway.send

    def note(gateway: Gateway, name: str, *rest: Any, **named: Any) -> object:
        if name == "ids":
            tried.append(gateway.endpoint.url)
        return send(gateway, name, *rest, **named)

    monkeypatch.setattr(Gateway, "send", note)
    with serving(SILENT) as url:
        while url not in tried:  # Each client draws its own order of the gateways.
            client = cluster.client([url, cluster.urls[0]], attempt_timeout=1)
            client.allocate(1)
        for _ in range(20):
            tried.clear()
            began = time.monotonic()
            client.allocate(1)
            assert tried[0] != url
            assert url not in tried or time.monotonic() - began >= 1, "the sound one was not late"


def test_a_gateway_that_reaches_no_store_stays_in_doubt(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    send = Gateway.send

    def without_stores(gateway: Gateway, name: str, body: bytes, *rest: Any, **more: Any) -> Any:
        reply = send(gateway, name, body, *rest, **more)
        return reply._replace(status=503) if api.ReadRequest.FromString(body).ids else reply

    monkeypatch.setattr(Gateway, "send", without_stores)
    with cluster.client(cluster.urls[0]) as client:
        (gateway,) = client._calls._gateways.get()
        gateway.doubt = Doubt.CALL_FAILED
        gateway.probe_if_due()
        until(lambda: gateway.doubt != Doubt.CALL_FAILED)
        assert gateway.doubt > Doubt.CALL_FAILED


def test_a_commit_whose_reply_is_lost_is_made_once(cluster: Cluster, client: winnow.Client) -> None:
    id = client.new_id()
    with serving(lose_reply(cluster.ports[0]), forward(cluster.ports[1])) as url:
        reply = cluster.client(url).commit([api.Write(id=id)], request_id=client.new_request_id())
    assert client.get(id).version == reply.tid


def test_edits_name_the_newest_tid_and_a_repeat_keeps_it(
    client: winnow.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    edits = [api.Edit(id=publish(client, b""), drop=[7])]
    newest = client.read([]).tid
    send = Gateway.send
    named: list[api.CommitRequest] = []

    def hide_outcome(gateway: Gateway, name: str, body: bytes, *args: Any, **more: Any) -> Any:
        reply = send(gateway, name, body, *args, **more)
        if name == "commit":
            named.append(api.CommitRequest.FromString(body))
            if len(named) <= 2:
                return reply._replace(status=(502, 401)[len(named) - 1], content_type=b"")
        return reply

    monkeypatch.setattr(Gateway, "send", hide_outcome)
    monkeypatch.setattr("winnow._request_dates._REUSE_SECONDS", -1)
    with pytest.raises(winnow.UnavailableError) as raised:
        client.commit([], edits=edits)
    tid = client.commit([], edits=edits, request_id=raised.value.request_id).tid

    assert newest <= named[0].after < tid
    assert all(it.request_id.startswith(f"after/{named[0].after}/") for it in named)
    with pytest.raises(winnow.UnavailableError) as raised:
        client.prepare(f"after {tid}", [], edits=edits, after=2**62)
    assert raised.value.forgotten
    with pytest.raises(winnow.InvalidError, match='needs "after"'):
        client.commit([], edits=edits, request_id="undated")


@pytest.mark.parametrize("status", [401, 413, 502])
def test_a_repeat_that_is_turned_away_leaves_the_outcome_open(
    cluster: Cluster, client: winnow.Client, status: int
) -> None:
    writes = [api.Write(id=client.new_id())]
    with (
        serving(lose_reply(cluster.ports[0]), answer(response(status))) as url,
        pytest.raises(winnow.UnavailableError) as raised,
    ):
        cluster.client(url, timeout=2).commit(writes, request_id=client.new_request_id())

    again = client.commit(writes, request_id=raised.value.request_id)
    assert again.tid == client.get(writes[0].id).version


def test_the_timeout_names_the_cause() -> None:
    with serving(CUT_OFF) as url:
        await_failure(winnow.Client(url, "token", timeout=1).status, f"{url}: cut")


def test_closing_ends_a_call_that_is_under_way() -> None:
    def close_on_request(connection: socket.socket) -> None:
        connection.recv(65536)
        client.close()
        threading.Event().wait(400)

    with serving(close_on_request) as url:
        client = winnow.Client(url, "token", timeout=400, attempt_timeout=400)
        with pytest.raises(winnow.UnavailableError, match="closed"):
            client.status()


def test_a_long_poll_is_not_taken_for_silence(cluster: Cluster) -> None:
    def is_answered() -> bool:
        start, began = cluster.client().read([]), time.monotonic()
        with serving(forward(cluster.ports[0]), answer(response(404))) as url:
            try:
                return not cluster.client(url, attempt_timeout=1).changes(start, wait=6).commits
            except winnow.InvalidError:
                assert time.monotonic() - began >= 6, "it gave up before the answer was late"
                return False

    until(is_answered)


def test_a_call_finds_the_one_gateway_among_many_silent_ones(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("random.sample", lambda endpoints, _: endpoints)
    with serving(SILENT) as url, cluster.client([*[url] * 10, cluster.urls[0]]) as client:
        assert client.read([]).tid
