"""What may stand between a client and its gateways."""

import contextlib
import socket
import subprocess
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from cluster import until

Handler = Callable[[socket.socket], None]

CONTENT_TYPE = b"Content-Type: application/vnd.winnow.protobuf\r\n"


@contextlib.contextmanager
def serving(*handlers: Handler, host: str = "127.0.0.1", port: int = 0) -> Iterator[str]:
    """Gives each connection to the next handler, and all further ones to the last."""
    waiting = list(handlers)
    with socket.create_server((host, port)) as listener:

        def accept() -> None:
            with contextlib.suppress(OSError):
                while True:
                    connection = listener.accept()[0]
                    _in_background(waiting.pop(0) if waiting[1:] else waiting[0], connection)

        threading.Thread(target=accept, daemon=True).start()
        try:
            yield f"http://{host}:{listener.getsockname()[1]}"
        finally:
            listener.shutdown(socket.SHUT_RDWR)


def forward(port: int) -> Handler:
    def handle(near: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", port)) as far:
            _in_background(lambda it: _copy(it, far), near.dup())
            _copy(far, near)

    return handle


def lose_reply(port: int) -> Handler:
    """The gateway acts on a small request, and the client never hears of it."""

    def handle(near: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", port)) as far:
            far.sendall(near.recv(65536))
            far.recv(1)

    return handle


def answer(*pieces: bytes, hang_up: bool = False) -> Handler:
    def handle(connection: socket.socket) -> None:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while connection.recv(65536):
            for piece in pieces:
                connection.sendall(piece)
            if hang_up:
                return

    return handle


def response(status: int, body: bytes = b"", headers: bytes = b"") -> bytes:
    return b"HTTP/1.1 %d X\r\n%sContent-Length: %d\r\n\r\n%s" % (status, headers, len(body), body)


@contextlib.contextmanager
def nginx(folder: Path, ports: list[int]) -> Iterator[str]:
    """A reverse proxy under the path /db, which keeps its default limit of 1 MB a request."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    (folder / "nginx.conf").write_text(
        f"""daemon off; master_process off; pid pid; events {{}}
        http {{
          access_log off; keepalive_requests 5;
          {" ".join(f"{kind}_temp_path {kind};" for kind in kinds)}
          upstream gateways {{ {" ".join(f"server 127.0.0.1:{it};" for it in ports)} }}
          server {{ listen 127.0.0.1:{port}; location /db/ {{ proxy_pass http://gateways/; }} }}
        }}"""
    )
    with subprocess.Popen(["nginx", "-p", folder, "-c", "nginx.conf", "-e", "log"]) as process:
        try:
            until((folder / "pid").exists)
            yield f"http://127.0.0.1:{port}/db"
        finally:
            process.terminate()


def _copy(source: socket.socket, sink: socket.socket) -> None:
    while data := source.recv(65536):
        sink.sendall(data)
    sink.shutdown(socket.SHUT_RDWR)


def _in_background(handler: Handler, connection: socket.socket) -> None:
    def handle() -> None:
        with connection, contextlib.suppress(OSError):
            handler(connection)

    threading.Thread(target=handle, daemon=True).start()
