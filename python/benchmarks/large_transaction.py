"""Commits one large transaction, and measures how long two other clients wait meanwhile.

The transaction builds a tree, and a second one rewrites all its leaves. One of the others only
creates objects, and one reads and rewrites its own. Every body is read back at the end.
"""

import argparse
import contextlib
import hashlib
import json
import multiprocessing
import time
from collections.abc import Iterator, Sequence
from datetime import timedelta
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Event
from pathlib import Path

import winnow
from winnow import api

_FANOUT = 1000
_LEASE = timedelta(minutes=2)

Wait = tuple[float, float]
"""When a transaction began, and how long it took."""


def connect(folder: Path) -> winnow.Client:
    cluster = json.loads((folder / "cluster.json").read_bytes())
    return winnow.Client(cluster["gateways"], cluster["token"], timeout=120)


def probe(folder: Path, own: int, stop: Event, results: "SimpleQueue[list[Wait]]") -> None:
    waits: list[Wait] = []
    with connect(folder) as client:
        while not stop.wait(0.01):
            start = time.monotonic()
            if own:
                client.transact(lambda it: it.write(own, b"%d" % len(waits), []))
            else:
                client.commit([api.Write(id=client.new_id())])
            waits.append((start, time.monotonic() - start))
    results.put(waits)


def body(id: int, turn: int, size: int) -> bytes:
    return hashlib.shake_128(b"%d %d" % (id, turn)).digest(size)


def batches(ids: Sequence[int]) -> Iterator[Sequence[int]]:
    return (ids[at : at + _FANOUT] for at in range(0, len(ids), _FANOUT))


class Phases(list[tuple[str, float, float]]):
    @contextlib.contextmanager
    def timing(self, name: str) -> Iterator[None]:
        start = time.monotonic()
        yield
        self.append((name, start, time.monotonic()))

    def commit(self, client: winnow.Client, name: str, writes: list[api.Write]) -> int:
        request_id = client.new_request_id()
        with self.timing(f"{name}: stage"):
            parts = client.stage_all(request_id, writes, lease=_LEASE)
        with self.timing(f"{name}: prepare"):
            client.prepare(request_id, (), parts=parts, lease=_LEASE)
        with self.timing(f"{name}: finish"):
            tid = client.finish(request_id).tid
        with self.timing(f"{name}: stores"):
            client.versions(it.id for it in writes[:: len(writes) // 1000 + 1])
        with self.timing(f"{name}: 10 s more"):
            time.sleep(10)
        return tid


def run(client: winnow.Client, top: int, count: int, size: int, turns: int) -> Phases:
    phases = Phases()
    leaves = [id for some in batches(range(count)) for id in client.allocate(len(some))]
    folders = [api.Write(id=client.new_id(), refs=some) for some in batches(leaves)]
    inner = [
        *folders,
        api.Write(id=top, version=client.get(top).version, refs=[it.id for it in folders]),
    ]
    tid = 0
    for turn in range(turns):
        writes = [api.Write(id=id, version=tid, data=body(id, turn, size)) for id in leaves]
        tid = phases.commit(client, "rewrite" if turn else "create", writes + inner)
        inner = []
    for some in batches(leaves):
        for it in client.read(some).objects:
            if (it.version, it.data) != (tid, body(it.id, turns - 1, size)):
                raise SystemExit(f"object {it.id} is wrong")
    return phases


def describe(waits: list[Wait], start: float, end: float) -> str:
    own = sorted(took for began, took in waits if began < end and began + took > start) or [0]
    return f"{own[len(own) // 2] * 1000:8.0f} {own[-1] * 1000:8.0f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="of a scratch cluster, from 'winnow up'")
    parser.add_argument("--writes", type=int, default=2_000_000)
    parser.add_argument("--bytes", type=int, default=537, help="of each body")
    parser.add_argument("--no-rewrite", action="store_true")
    options = parser.parse_args()

    def publish(transaction: winnow.Transaction) -> int:
        transaction.link(winnow.ROOT, id := transaction.create())
        return id

    with connect(options.folder) as client:
        top, own = client.transact(publish).value, client.transact(publish).value
        stop = multiprocessing.Event()
        queues: list[SimpleQueue[list[Wait]]] = [multiprocessing.SimpleQueue() for _ in range(2)]
        for id, queue in zip((0, own), queues, strict=True):
            arguments = options.folder, id, stop, queue
            multiprocessing.Process(target=probe, args=arguments, daemon=True).start()
        phases = run(client, top, options.writes, options.bytes, 1 if options.no_rewrite else 2)
        stop.set()
    waits = [queue.get() for queue in queues]
    print(f"{'':20}{'s':>7} {'creates, ms':>17} {'rewrites, ms':>17}")
    print(f"{'':27}" + f" {'median':>8} {'longest':>8}" * 2)
    for name, start, end in phases:
        print(f"{name:20}{end - start:7.1f}", *(describe(it, start, end) for it in waits))


if __name__ == "__main__":
    main()
