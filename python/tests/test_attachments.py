import io
import random
from functools import partial
from pathlib import Path
from unittest import mock

import pytest
from cluster import Cluster, await_reclaimed, is_reclaimed, publish, run, until, window

import winnow

MIB = 1 << 20


class Trickle(io.BytesIO):
    def read(self, size: int | None = -1, /) -> bytes:
        return super().read(min(size or 0, 100_003))


@pytest.mark.parametrize("length", [0, 1, MIB, 4 * MIB, 9 * MIB + 1])
def test_it_reads_back(client: winnow.Client, length: int) -> None:
    data = random.randbytes(length)
    id = client.attachments.write(Trickle(data))
    publish(client, refs=(id,))

    assert client.attachments.open(id).read() == data
    with client.attachments.open(id) as file:
        assert b"".join(iter(lambda: file.read(700_001), b"")) == data


def test_the_java_client_has_the_same_format(cluster: Cluster, client: winnow.Client) -> None:
    data = random.randbytes(5 * MIB + 3)
    id = client.attachments.write(data)
    publish(client, refs=(id,))
    program = Path(__file__).with_name("CopyAttachment.java")

    copy = int(run(*cluster.java(), program, cluster.urls[0], cluster.token, id))

    assert client.attachments.open(copy).read() == data


def test_an_upload_outlasts_the_grace_window(client: winnow.Client) -> None:
    class Stalling(io.BytesIO):
        def read(self, size: int | None = -1, /) -> bytes:
            if self.tell() == 4 * MIB:
                for _ in range(2):  # Two younger orphans go, one after the other.
                    younger = client.transact(lambda it: it.create()).value
                    until(partial(is_reclaimed, client, younger))
            return super().read(size)

    data = random.randbytes(5 * MIB)
    with window(client, 30):  # No upload outlasts a stall of the whole machine for a window.
        id = client.attachments.write(Stalling(data))
    assert client.attachments.open(id).read() == data


def test_one_that_is_not_whole_fails_to_read(client: winnow.Client) -> None:
    changed, unlinked = client.attachments.write(bytes(2 * MIB)), client.attachments.write(b"x")
    file = client.attachments.open(unlinked)
    chunk = client.get(unlinked).refs[0]
    client.transact(lambda it: it.unlink(changed, it.get(changed).refs[1]))

    with pytest.raises(OSError, match="changed"):
        client.attachments.open(changed).read()
    with pytest.raises(OSError, match="not a finished attachment"):
        client.attachments.open(winnow.ROOT)
    await_reclaimed(client, chunk)
    with pytest.raises(OSError, match="reclaimed"):
        file.read()


@pytest.mark.parametrize("size", [-1, 5 * MIB])
def test_a_read_that_is_tried_again_skips_nothing(client: winnow.Client, size: int) -> None:
    file = client.attachments.open(client.attachments.write(bytes(6 * MIB)))
    file.read(1)

    with (
        mock.patch.object(client, "read", side_effect=winnow.UnavailableError("no answer")),
        pytest.raises(winnow.UnavailableError),
    ):
        file.read(size)

    with pytest.raises(OSError, match="open it again"):
        file.read(size)
