"""Large bodies: a manifest object that refers to its chunks, in the Java client's format."""

import contextlib
import io
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from typing import TYPE_CHECKING, Protocol

from winnow._errors import WinnowError
from winnow.v1.winnow_pb2 import StoredObject, Write

if TYPE_CHECKING:
    from _typeshed import WriteableBuffer

    from winnow._client import Client

_CHUNK_BYTES = 1 << 20
_CHUNKS_A_CALL = 4

# The body of a finished manifest, followed by the attachment's length in decimal.
_MANIFEST = b"winnow-attachment/1 "


def is_manifest(body: bytes) -> bool:
    return body.startswith(_MANIFEST)


class Readable(Protocol):
    def read(self, size: int, /) -> bytes: ...


class Attachments:
    """An attachment is linked and reclaimed like any other subtree."""

    def __init__(self, client: "Client") -> None:
        self._client = client

    def write(self, source: Readable | bytes) -> int:
        """Stores all of a binary file, and returns the id to link within the grace window."""
        file = io.BytesIO(source) if isinstance(source, bytes) else source
        manifest = Write(id=self._client.new_id())
        length = 0
        keep_alive = _KeepAlive(self._client, [manifest.id])
        with contextlib.closing(keep_alive), contextlib.ExitStack() as at_the_end:
            while not manifest.data:
                chunks: list[Write] = []
                while len(chunks) < _CHUNKS_A_CALL and not manifest.data:
                    chunk = _read_chunk(file)
                    length += len(chunk)
                    if chunk:
                        chunks.append(Write(id=self._client.new_id(), data=chunk))
                    if len(chunk) < _CHUNK_BYTES:
                        manifest.data = _MANIFEST + b"%d" % length
                manifest.refs.extend(chunk.id for chunk in chunks)
                if manifest.data and manifest.version:
                    # A new id, which cannot be linked if a recovery loses this last commit.
                    manifest.id, manifest.version = self._client.new_id(), 0
                    at_the_end.enter_context(self.keeping([manifest.id]))
                sent = time.monotonic()
                if not manifest.version and not manifest.data:
                    keep_alive.start()
                manifest.version = self._client.commit([*chunks, manifest]).tid
                keep_alive.used = sent
        return manifest.id

    def as_writes(self, content: bytes) -> list[Write]:
        """A small attachment, to go into the caller's own commit. The last write's id is its id."""
        chunks = [
            Write(id=self._client.new_id(), data=content[start : start + _CHUNK_BYTES])
            for start in range(0, len(content), _CHUNK_BYTES)
        ]
        body = _MANIFEST + b"%d" % len(content)
        return [*chunks, Write(id=self._client.new_id(), refs=[it.id for it in chunks], data=body)]

    @contextlib.contextmanager
    def keeping(self, ids: Sequence[int]) -> Iterator[None]:
        """Keeps attachments that were just written from the collector. The list may grow."""
        with contextlib.closing(_KeepAlive(self._client, ids)) as keep_alive:
            keep_alive.start()
            yield

    def open(self, id: int) -> io.BufferedReader:
        """Streams an attachment. If it is not whole, that is an `OSError`, never an early end."""
        manifest = self._client.get(id)
        if not is_manifest(manifest.data):
            state = StoredObject.State.Name(manifest.state)
            raise OSError(f"object {id} is not a finished attachment; it is {state}")
        return io.BufferedReader(_Download(self._client, manifest))


def _read_chunk(file: Readable) -> bytes:
    """A pipe or a socket may give less than was asked for, long before its end."""
    chunk = bytearray()
    while len(chunk) < _CHUNK_BYTES and (piece := file.read(_CHUNK_BYTES - len(chunk))) != b"":
        chunk += piece
    return bytes(chunk)


class _Download(io.RawIOBase):
    """After one failure it always fails, since the buffer above it drops what it had gathered."""

    def __init__(self, client: "Client", manifest: StoredObject) -> None:
        self._client = client
        self._manifest = manifest
        self._fetched = io.BytesIO()
        self._next_chunk = 0
        self._length = 0
        self._failed = False

    def readable(self) -> bool:
        return True

    def readall(self) -> bytes:
        return b"".join(self._rest())

    def readinto(self, buffer: "WriteableBuffer") -> int:
        while not (count := self._fetched.readinto(buffer)) and len(memoryview(buffer)):
            if not self._fetch():
                break
        return count

    def _rest(self) -> Iterator[bytes]:
        yield self._fetched.read()
        while self._fetch():
            yield self._fetched.read()

    def _fetch(self) -> bool:
        if self._failed:
            raise OSError(f"a read of attachment {self._manifest.id} has failed; open it again")
        ids = self._manifest.refs[self._next_chunk : self._next_chunk + _CHUNKS_A_CALL]
        if not ids:
            if self._manifest.data != _MANIFEST + b"%d" % self._length:
                raise OSError(f"the chunks of attachment {self._manifest.id} were changed")
            return False
        self._failed = True  # Until the chunks have come.
        chunks = self._client.read(ids).objects
        if any(chunk.state != StoredObject.PRESENT for chunk in chunks):
            raise OSError(f"attachment {self._manifest.id} was reclaimed as it was read")
        data = b"".join(chunk.data for chunk in chunks)
        self._fetched = io.BytesIO(data)
        self._length += len(data)
        self._next_chunk += len(ids)
        self._failed = False
        return True


class _KeepAlive:
    """Nothing reaches an upload yet, so only being used keeps it from the collector.

    Whenever a quarter of the grace window passes with no commit of chunks, this creates an empty
    object that refers to the manifest. It waits for no answer, so that a silent gateway does not
    hold up the next use. If the manifest is lost all the same, the upload's next commit says so.
    """

    _USES_A_WINDOW = 4
    _MOST_OPEN_CALLS = 16
    _PAUSE_WHILE_WINDOW_UNKNOWN = 0.1
    # An operator may shorten the window, so it is asked for again at least this often.
    _MAX_PAUSE = 5.0

    def __init__(self, client: "Client", manifests: Sequence[int]) -> None:
        self._client = client
        self._manifests = manifests
        self._closed = threading.Event()
        self._window = 0.0
        self.used = 0.0

    def start(self) -> None:
        self.used = time.monotonic()
        with contextlib.suppress(RuntimeError):  # No thread starts at the interpreter's exit.
            threading.Thread(target=self._run, name="winnow-upload", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def _run(self) -> None:
        questions = threading.Semaphore(self._MOST_OPEN_CALLS)
        uses = threading.Semaphore(self._MOST_OPEN_CALLS)
        pause = self._PAUSE_WHILE_WINDOW_UNKNOWN
        while not self._closed.wait(min(pause, self._MAX_PAUSE)):
            _begin(questions, self._ask_for_window)
            if every := self._window / self._USES_A_WINDOW:
                pause = self.used + every - time.monotonic()
                if pause <= 0:
                    self.used, pause = time.monotonic(), every
                    _begin(uses, self._use)

    def _ask_for_window(self) -> None:
        self._window = self._client.status().grace_ms / 1000

    def _use(self) -> None:
        """Its outcome does not matter, so it waits for no date."""
        referrer = Write(id=self._client.new_id(), refs=list(self._manifests))
        self._client.commit([referrer], request_id=str(uuid.uuid4()))


def _begin(open_calls: threading.Semaphore, call: Callable[[], None]) -> None:
    def run() -> None:
        with contextlib.suppress(WinnowError):
            call()
        open_calls.release()

    if open_calls.acquire(blocking=False):
        threading.Thread(target=run, name="winnow-upload", daemon=True).start()
