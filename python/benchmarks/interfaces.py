"""Times the transaction of tools/peers through each interface of a cluster on this machine.

Each worker is a process that reads its own two objects, rewrites both and creates a third, again
and again. The objects count their rewrites, and a worker fails unless it reads what it wrote.
ZODB needs an empty database, so name it first.
"""

import argparse
import base64
import http.client
import json
import multiprocessing
import os
import subprocess
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import grpc
import ZODB
from persistent.mapping import PersistentMapping

import winnow
from winnow import api
from winnow_zodb import WinnowStorage

Step = Callable[[int], None]
"""Makes one transaction, which expects so many before it."""

Result = tuple[int, float]
"""A worker's transactions, and its seconds of CPU."""


def body(count: int) -> bytes:
    return b"%200d" % count


def expect(bodies: list[bytes], count: int) -> None:
    if bodies != [body(count)] * 2:
        raise RuntimeError(f"after {count} transactions the objects hold {bodies}")


def new_pair(client: winnow.Client) -> list[int]:
    def create(it: winnow.Transaction) -> list[int]:
        ids = [it.create(body(0)), it.create(body(0))]
        it.link(winnow.ROOT, it.create(refs=ids))
        return ids

    return client.transact(create).value


def through_json(url: str, token: str) -> Step:
    client = winnow.Client(url, token)
    ids = new_pair(client)
    connection = http.client.HTTPConnection(urlsplit(url).netloc)

    def call(name: str, request: object) -> Any:
        headers = {"Authorization": f"Bearer {token}"}
        connection.request("POST", f"/v1/{name}", json.dumps(request).encode(), headers)
        response = connection.getresponse()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(response.read())
        return json.load(response)

    def step(count: int) -> None:
        one, two = call("read", {"ids": ids})["objects"]
        expect([base64.b64decode(it["data"]) for it in (one, two)], count)
        data, child = base64.b64encode(body(count + 1)).decode(), client.new_id()
        writes = [
            {"id": ids[0], "version": one["version"], "data": data, "refs": [child]},
            {"id": ids[1], "version": two["version"], "data": data},
            {"id": child, "data": data},
        ]
        call("commit", {"requestId": uuid.uuid4().hex, "writes": writes})

    return step


def through_grpc(url: str, token: str) -> Step:
    client = winnow.Client(url, token)
    ids = new_pair(client)
    channel = grpc.insecure_channel(urlsplit(url).netloc)
    read, commit = (channel.unary_unary(f"/winnow.v1.Winnow/{it}") for it in ("Read", "Commit"))
    headers = [("authorization", f"Bearer {token}")]

    def step(count: int) -> None:
        reply = read(api.ReadRequest(ids=ids).SerializeToString(), metadata=headers)
        one, two = api.ReadReply.FromString(reply).objects
        expect([one.data, two.data], count)
        data, child = body(count + 1), client.new_id()
        writes = [
            api.Write(id=one.id, version=one.version, data=data, refs=[child]),
            api.Write(id=two.id, version=two.version, data=data),
            api.Write(id=child, data=data),
        ]
        request = api.CommitRequest(request_id=uuid.uuid4().hex, writes=writes)
        commit(request.SerializeToString(), metadata=headers)

    return step


def through_python(url: str, token: str) -> Step:
    client = winnow.Client(url, token)
    ids = new_pair(client)

    def work(it: winnow.Transaction, count: int) -> None:
        expect([stored.data for stored in it.read(ids)], count)
        it.write(ids[0], body(count + 1), [it.create(body(count + 1))])
        it.write(ids[1], body(count + 1), [])

    def step(count: int) -> None:
        client.transact(lambda it: work(it, count))

    return step


def through_zodb(url: str, token: str) -> Step:
    connection = ZODB.DB(WinnowStorage(url, token)).open()
    manager = connection.transaction_manager
    manager.explicit = True
    for attempt in manager.attempts(100):
        with attempt:
            one, two = PersistentMapping(data=body(0)), PersistentMapping(data=body(0))
            connection.root()[uuid.uuid4().hex] = one, two

    def step(count: int) -> None:
        with manager:
            expect([one["data"], two["data"]], count)
            one["data"] = two["data"] = body(count + 1)
            one["child"] = PersistentMapping(data=body(count + 1))

    return step


def in_python(name: str, url: str, token: str, start: float, end: float) -> Result:
    step = INTERFACES[name](url, token)
    count = 0
    while time.time() < start:
        step(count)
        count += 1
    first, cpu = count, time.process_time()
    while time.time() < end:
        step(count)
        count += 1
    return count - first, time.process_time() - cpu


def in_java(options: Any, url: str, token: str, start: float, end: float) -> Result:
    """One process, with a thread for each worker."""
    with winnow.Client(url, token) as client:
        ids = [id for _ in range(options.workers) for id in new_pair(client)]
    program = Path(__file__).with_name("Transactions.java")
    numbers = map(str, [int(start * 1000), int(end * 1000), *ids])
    command = [options.java, "-cp", f"{options.lib}/*", str(program), url, *numbers]
    environment = os.environ | {"WINNOW_TOKEN": token}
    count, cpu = subprocess.check_output(command, env=environment).split()
    return int(count), float(cpu)


INTERFACES = {
    "json": through_json,
    "grpc": through_grpc,
    "python": through_python,
    "zodb": through_zodb,
}


def cpu_seconds(nodes: list[Any]) -> dict[str, float]:
    by_role = dict.fromkeys(("gateway", "ledger", "store", "collector"), 0.0)
    for node in nodes:
        fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        by_role[node["role"]] += (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
    return by_role


def measure(name: str, options: Any) -> str:
    cluster = json.loads((options.folder / "cluster.json").read_bytes())
    if name == "zodb":  # The workers would all try to create the root.
        ZODB.DB(WinnowStorage(cluster["gateways"], cluster["applicationToken"])).close()
    start = time.time() + options.warm_up
    end = start + options.seconds
    arguments = cluster["gateways"][0], cluster["applicationToken"], start, end
    with multiprocessing.get_context("spawn").Pool(
        1 if name == "java" else options.workers
    ) as pool:
        if name == "java":
            running = pool.starmap_async(in_java, [(options, *arguments)])
        else:
            running = pool.starmap_async(in_python, [(name, *arguments)] * options.workers, 1)
        time.sleep(max(0, start - time.time()))
        before = cpu_seconds(cluster["nodes"])
        time.sleep(max(0, end - time.time()))
        used = [cpu - before[role] for role, cpu in cpu_seconds(cluster["nodes"]).items()]
        results = running.get()
    count = sum(it for it, _ in results)
    micros = (f"{1e6 * it / count:.0f}" for it in [sum(cpu for _, cpu in results), *used])
    return f"| {name} | {count / options.seconds:.0f} | {' | '.join(micros)} |"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="of a scratch cluster, from 'winnow up'")
    parser.add_argument("names", nargs="+", choices=[*INTERFACES, "java"])
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--warm-up", type=float, default=30, help="seconds, for each interface")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--java", default="java")
    parser.add_argument("--lib", default="lib", help="the folder of a release's jars")
    options = parser.parse_args()

    print("| | a second | client, µs each | gateways | ledger | stores | collectors |")
    print("| --- " * 7 + "|")
    for name in options.names:
        print(measure(name, options), flush=True)


if __name__ == "__main__":
    main()
