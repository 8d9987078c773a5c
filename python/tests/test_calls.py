import os
import pickle
import signal
import socket
from datetime import timedelta
from pathlib import Path
from typing import Any

import pytest
from cluster import Cluster, await_reclaimed, increment, publish, until
from proxies import CONTENT_TYPE, response, serving

import winnow
from winnow import ROOT, api
from winnow._errors import error_of


def test_a_reply_names_a_snapshot_to_read_again(client: winnow.Client) -> None:
    counter = publish(client, b"0")
    before = client.read([counter, 2**62])
    tid = increment(client, counter)

    assert before.objects[1].state == api.StoredObject.ABSENT
    assert client.get(counter, at=before).data == b"0"
    assert client.get(counter, at=winnow.Snapshot(tid)).data == b"1"
    assert [(it.version, it.data) for it in client.versions([counter]).objects] == [(tid, b"")]


def test_a_large_commit_reads_back(client: winnow.Client) -> None:
    body = bytes(range(256)) * (16 << 12)
    id = client.new_id()
    client.commit([api.Write(id=id, data=body)])

    assert client.get(id).data == body


def test_each_refusal_has_its_type_and_its_ids(client: winnow.Client) -> None:
    id, orphan = publish(client), client.new_id()
    old = client.commit([api.Write(id=orphan)])
    version = client.get(id).version
    publish(client)
    await_reclaimed(client, orphan)

    for write, kind, ids in [
        (api.Write(id=id, version=1), winnow.ConflictError, (id,)),
        (
            api.Write(id=id, version=version, refs=[orphan]),
            winnow.DanglingReferenceError,
            (orphan,),
        ),
        (api.Write(id=orphan, version=old.tid), winnow.ReclaimedError, (orphan,)),
        (api.Write(id=2**62), winnow.InvalidError, (2**62,)),
    ]:
        with pytest.raises(kind) as raised:
            client.commit([write])
        assert pickle.loads(pickle.dumps(raised.value)).ids == ids
    with pytest.raises(winnow.TooLargeError):
        client.commit([api.Write(id=client.new_id(), data=bytes(50 << 20))])
    with pytest.raises(winnow.SnapshotTooOldError):
        client.get(ROOT, at=winnow.Snapshot(1))


def test_tokens_are_checked(cluster: Cluster) -> None:
    with pytest.raises(winnow.UnauthenticatedError):
        winnow.Client(cluster.urls, "%s").status()
    with pytest.raises(winnow.ForbiddenError):
        winnow.Client(cluster.urls, cluster.application_token).operator.pause("no")


def test_a_function_gives_the_current_token(cluster: Cluster) -> None:
    tokens = [cluster.token]
    with winnow.Client(cluster.urls, lambda: tokens.pop(0)) as client:

        def is_refused() -> bool:
            try:
                client.status()
            except winnow.UnauthenticatedError:
                return True
            return False

        tokens.append("")  # As from a file that is being written.
        until(lambda: is_refused() or not tokens)
        assert not is_refused()
        tokens.append("another")
        until(is_refused)


@pytest.mark.parametrize(
    "wrong",
    [
        {"gateways": []},
        {"gateways": "127.0.0.1:7400"},
        {"gateways": "http://127.0.0.1:7400/\r\nX: y"},
        {"gateways": "http://127.0.0.1:99999"},
        {"token": "a\n"},
        {"timeout": 600},
        {"attempt_timeout": 0},
    ],
)
def test_a_wrong_setting_is_refused_at_once(wrong: dict[str, Any]) -> None:
    settings: dict[str, Any] = {"gateways": "http://127.0.0.1:7400", "token": "a", **wrong}
    with pytest.raises(ValueError, match=r"URL|Port|token|timeout"):
        winnow.Client(**settings)


def test_work_runs_again_if_what_it_only_read_has_changed(client: winnow.Client) -> None:
    source, copy = publish(client, b"0"), publish(client)
    seen = []

    def work(transaction: winnow.Transaction) -> bytes:
        seen.append(transaction.get(source).data)
        if len(seen) == 1:
            increment(client, source)
        transaction.write(copy, seen[-1], [])
        return transaction.get(copy).data

    assert client.transact(work).value == client.get(copy).data == b"1"
    assert seen == [b"0", b"1"]


def test_a_transaction_reads_one_snapshot(client: winnow.Client) -> None:
    counter = publish(client, b"0")

    def work(transaction: winnow.Transaction) -> bytes:
        transaction.get(ROOT)
        increment(client, counter)
        transaction.get(counter).data = b"only the caller's copy"
        return transaction.get(counter).data

    assert client.transact(work).value == b"0"


def test_work_runs_again_if_what_it_only_read_was_reclaimed(client: winnow.Client) -> None:
    orphan = client.transact(lambda it: it.create()).value
    states = []

    def work(transaction: winnow.Transaction) -> None:
        states.append(transaction.get(orphan).state)
        await_reclaimed(client, orphan)
        transaction.create()

    client.transact(work)
    assert states == [api.StoredObject.PRESENT, api.StoredObject.RECLAIMED]


def test_an_absent_object_cannot_be_a_parent(client: winnow.Client) -> None:
    with pytest.raises(winnow.InvalidError, match="never created"):
        client.transact(lambda it: it.link(client.new_id(), ROOT))


def test_an_operator_finds_a_detach_and_undoes_it(client: winnow.Client) -> None:
    operator = client.operator
    id = publish(client)
    pause = operator.pause("a test")
    detach = client.transact(lambda it: it.unlink(ROOT, id))

    assert client.status().pause_reason == "a test"
    until(lambda: id in [it.top for it in operator.preview(since=detach.tid - 1).subtrees])
    assert client.explain(id).fate == api.ExplainReply.DETACHED
    assert id in client.get(ROOT, at=operator.relink(id, ROOT)).refs
    operator.resume(pause)
    assert not client.status().pauses
    until(lambda: client.referrers(id).referrers == [ROOT])
    assert not client.referrers(id, after=ROOT).referrers
    assert operator.audit().reachable > 1


def test_orders_take_effect(client: winnow.Client) -> None:
    operator, before = client.operator, client.status()
    operator.add_hold("h", timedelta(hours=1), start=before)
    operator.add_hold("h", timedelta(minutes=1), start=before, shorten=True)
    operator.set_grace(timedelta(minutes=1))
    operator.set_sweep_limit(7)

    (hold,) = operator.list_holds()
    assert hold.from_tid
    assert round(hold.remaining_ms / 60_000) == 1
    assert (client.status().grace_ms, client.status().sweep_limit) == (60_000, 7)

    operator.release_hold("h")
    operator.set_grace(timedelta(milliseconds=before.grace_ms))
    operator.set_sweep_limit("25%")
    assert client.status().sweep_limit_text == "25%"
    operator.set_sweep_limit(before.sweep_limit_text)
    assert not operator.list_holds()
    assert operator.forget_backups() < operator.rebuild()
    until(lambda: client.status().healthy and client.status().analysed_tid >= before.tid)
    with pytest.raises(winnow.InvalidError, match="nobody"):
        operator.drain("nobody")
    with pytest.raises(winnow.InvalidError, match="12345"):
        operator.approve_sweep(12345)


def test_an_operator_holds_repairs_back(client: winnow.Client) -> None:
    operator, before = client.operator, client.status()
    operator.set_repair_after(timedelta(minutes=30))
    operator.set_maintenance("store-1", timedelta(hours=2))

    status = client.status()
    assert status.repair_after_ms == 30 * 60_000
    assert [(it.rack, round(it.remaining_ms / 3_600_000)) for it in status.maintenance] == [
        ("store-1", 2)
    ]

    operator.set_maintenance("store-1", timedelta(0))
    operator.set_repair_after(timedelta(milliseconds=before.repair_after_ms))
    until(lambda: not client.status().maintenance)
    with pytest.raises(winnow.InvalidError, match="10 seconds"):
        operator.set_repair_after(timedelta(seconds=1))
    with pytest.raises(winnow.InvalidError, match="nowhere"):
        operator.set_maintenance("nowhere", timedelta(hours=1))


def test_a_ledger_member_is_added_removed_and_forgotten(tmp_path: Path) -> None:
    with Cluster(tmp_path, offset=50) as cluster, cluster.client(timeout=120) as client:

        def names() -> dict[str, bool]:
            return {node.name: node.up for node in client.status().nodes}

        def have(*members: str) -> bool:
            status = client.status()
            return set(status.ledgers) == set(members) and not status.wanted_ledgers

        def is_forgotten() -> bool:
            try:
                return client.operator.forget_node("ledger-2") > 0
            except winnow.InvalidError as refusal:
                if "is running" not in str(refusal):
                    raise
                return False

        cluster.command("up", "--ledgers=2")
        founder, second = (cluster.node(f"ledger-{number}")["address"] for number in (1, 2))
        until(lambda: names().get("ledger-2"))
        client.operator.add_ledger_member(second)
        until(lambda: have(founder, second))
        child = publish(client, b"among two")

        client.operator.remove_ledger_member(second)
        until(lambda: have(founder))
        os.kill(cluster.node("ledger-2")["pid"], signal.SIGKILL)
        until(is_forgotten)

        assert "ledger-2" not in names()
        assert client.get(child).data == b"among two"


def test_an_operator_undoes_a_commit_or_its_drops(client: winnow.Client) -> None:
    child = publish(client)
    id = publish(client, b"0", (child,))
    client.operator.undo(increment(client, id))
    assert (client.get(id).data, list(client.get(id).refs)) == (b"0", [child])

    dropped = increment(client, id)
    increment(client, id)
    with pytest.raises(winnow.ConflictError) as raised:
        client.operator.undo(dropped)
    assert raised.value.ids == (id,)
    client.operator.undo_links(dropped)
    assert (client.get(id).data, list(client.get(id).refs)) == (b"2", [child])


def test_every_error_of_the_api_has_a_type() -> None:
    for name in api.Failure.Error.keys()[1:]:
        kind = getattr(winnow, name.title().replace("_", "") + "Error")
        assert type(error_of(api.Failure(error=name))) is kind


def test_a_tid_travels_with_its_history() -> None:
    requests = []

    def record(connection: socket.socket) -> None:
        while request := connection.recv(65536):
            requests.append(request)
            reply = api.ReadReply(tid=8, history=f"history {len(requests)}")
            connection.sendall(response(200, reply.SerializeToString(), CONTENT_TYPE))

    with serving(record) as url, winnow.Client(url, "token") as client:
        feed = client.subscribe(client.changes(client.versions([], at=client.read([]))))
        next(feed), next(feed)
    assert [it[-9:] for it in requests[1:]] == [b"history %d" % it for it in (1, 2, 3, 4)]


def test_another_database_refuses_a_snapshot(client: winnow.Client, tmp_path: Path) -> None:
    with Cluster(tmp_path, offset=50) as other, other.client() as stranger:
        foreign = stranger.transact(lambda it: it.create())
    publish(client)

    with pytest.raises(winnow.SnapshotTooOldError, match="database"):
        client.get(ROOT, at=foreign)
    with pytest.raises(winnow.SnapshotTooOldError, match="database"):
        next(client.subscribe(foreign))


def test_a_named_token_signs_its_commits_until_it_is_revoked(
    cluster: Cluster, client: winnow.Client
) -> None:
    token = client.operator.add_token("python", "application", timedelta(hours=1))
    with winnow.Client(cluster.urls[:1], token) as named:

        def is_refused() -> bool:
            try:
                named.get(ROOT)
            except winnow.UnauthenticatedError:
                return True
            return False

        until(lambda: not is_refused())
        tid = named.transact(lambda it: it.create(b"abc"), note="caf\u00e9 \udc80").tid
        client.operator.revoke_token("python")
        until(is_refused)

    entries = client.operator.log(author="python").entries
    assert [(it.tid, it.bytes, it.note) for it in entries] == [(tid, 3, "caf\u00e9 \\udc80")]
    assert [it.name for it in client.operator.list_tokens() if it.revoked_at] == ["python"]
