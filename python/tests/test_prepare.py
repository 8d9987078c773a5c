import contextlib
from datetime import timedelta
from unittest import mock

import pytest
from cluster import Cluster, increment, publish, until
from proxies import forward, lose_reply, serving

import winnow
from winnow import api


def test_it_shows_only_once_it_is_finished(cluster: Cluster, client: winnow.Client) -> None:
    id = publish(client, b"old")
    with client.prepare_work(lambda it: it.write(id, b"new", [])) as prepared:
        assert prepared.renew() > timedelta(seconds=1)
        assert client.get(id).data == b"old"
        with serving(lose_reply(cluster.ports[0]), forward(cluster.ports[1])) as url:
            finished = cluster.client(url).finish(prepared.request_id)
        assert prepared.finish().tid == finished.tid == prepared.abort()
    assert client.get(id, at=finished).data == b"new"


def test_what_it_read_is_locked_until_its_block_ends(client: winnow.Client) -> None:
    id = publish(client)
    with client.prepare_work(lambda it: it.get(id).version, lease=timedelta(minutes=5)) as prepared:
        writes = [api.Write(id=id, version=prepared.value)]
        with pytest.raises(winnow.ConflictError):
            client.commit(writes)
    client.commit(writes)
    assert prepared.abort() is None
    with pytest.raises(winnow.ExpiredError):
        prepared.finish()


def test_large_work_goes_in_parts(client: winnow.Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("winnow._parts._WEIGHT_OF_A_REQUEST", 1500)
    with mock.patch.object(client, "stage", wraps=client.stage) as stage:
        prepared = client.prepare_work(lambda it: [it.create(bytes(900)) for _ in range(5)])
    assert prepared.renew()
    stored = client.read(prepared.value, at=prepared.finish()).objects
    assert (stage.call_count, [it.data for it in stored]) == (5, [bytes(900)] * 5)


def test_a_refused_part_keeps_what_the_others_link(
    client: winnow.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("winnow._parts._WEIGHT_OF_A_REQUEST", 1500)
    old = publish(client, b"")
    writes = [api.Write(id=client.new_id(), data=bytes(900)) for _ in range(5)]
    writes[-1].refs.extend([writes[0].id, old])
    with (
        mock.patch.object(client, "stage", side_effect=winnow.UnavailableError("full")),
        mock.patch.object(client, "keep", wraps=client.keep) as keep,
        pytest.raises(winnow.UnavailableError, match="full") as refusal,
    ):
        client.stage_all(client.new_request_id(), writes)
    keep.assert_called_once_with([old])
    assert refusal.value.__cause__ is None


def test_work_past_the_limits_is_refused_before_any_is_sent(client: winnow.Client) -> None:
    checks = [api.Check()] * 2_500_001
    with (
        mock.patch.object(client, "stage") as stage,
        pytest.raises(winnow.TooLargeError, match="2500000 writes and as many checks"),
    ):
        client.stage_all(client.new_request_id(), [], checks)
    stage.assert_not_called()


def test_a_lease_ends(client: winnow.Client) -> None:
    with contextlib.suppress(winnow.ExpiredError):  # A slow call's repeat comes too late.
        client.prepare("lapsed", [api.Write(id=client.new_id())], lease=timedelta(seconds=1))
    until(lambda: not client.status().prepared)
    with pytest.raises(winnow.ExpiredError):
        client.finish("lapsed")


def test_a_conflict_is_resolved_under_its_locks(client: winnow.Client) -> None:
    id = publish(client, b"0")
    stale = client.get(id).version
    increment(client, id)

    (now,) = client.prepare("r", [api.Write(id=id, version=stale)], keep_locks=True).conflicts
    client.prepare("r", [api.Write(id=id, version=now.version, data=now.data + b"!")])

    assert client.get(id, at=client.finish("r")).data == b"1!"
