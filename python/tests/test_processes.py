import multiprocessing
import threading
from concurrent.futures import ThreadPoolExecutor

from cluster import increment, publish

import winnow


def test_threads_get_different_ids(client: winnow.Client) -> None:
    with ThreadPoolExecutor(8) as pool:
        batches = pool.map(lambda _: [client.new_id() for _ in range(5000)], range(8))
    assert len({id for batch in batches for id in batch}) == 40_000


def test_children_that_are_forked_amid_calls_share_nothing(client: winnow.Client) -> None:
    counter, constant = publish(client, b"0"), publish(client, b"constant")
    forking = multiprocessing.get_context("fork")
    stop = threading.Event()

    def read() -> None:
        while not stop.is_set():
            assert client.get(constant).data == b"constant"

    def child() -> None:
        client.commit([winnow.api.Write(id=client.new_id())])  # A shared id would conflict.
        for _ in range(5):
            increment(client, counter)
        client.close()

    children = [forking.Process(target=child, daemon=True) for _ in range(10)]
    with ThreadPoolExecutor(3) as pool:
        readers = [pool.submit(read) for _ in range(3)]
        for process in children:
            process.start()
        for process in children:
            process.join(60)
        stop.set()

    assert [it.exception() for it in readers] == [None] * 3
    assert [it.exitcode for it in children] == [0] * 10
    assert client.get(counter).data == b"50"
