"""A proxy that loses, delays or alters one request, or its replies. It knows no protocol."""

import re
import select
import socket
import threading
import time

_DATE = re.compile(rb"(?<=after/)\d+")


class Meddler:
    def __init__(self, port: int) -> None:
        self._port = port
        self._fault = ""
        self._mark = b""
        self._turning_away = False
        self._held: list[tuple[socket.socket, bytes]] = []
        self.struck = threading.Event()
        self.reply_bytes = 0
        self.seconds_a_byte = 0.0

    def arm(self, fault: str, mark: bytes) -> None:
        """The fault is for the request that holds the mark."""
        self._fault, self._mark = fault, mark

    def deliver_what_it_held(self) -> None:
        for far, request in self._held:
            with far:
                far.sendall(request)
                far.recv(1)

    def __call__(self, near: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", self._port)) as far:
            losing_replies = False
            while True:
                source = select.select([near, far], [], [])[0][0]
                data = source.recv(16384)
                if not data:
                    return None
                if source is far and losing_replies:
                    return self._strike()
                if source is far:
                    self.reply_bytes += len(data)
                    time.sleep(len(data) * self.seconds_a_byte)
                    near.sendall(data)
                    continue
                fault = self._fault if self._mark in data else ""
                if fault == "late copy":
                    self._held.append((far.dup(), data))
                if fault in ("late copy", "lost request", "all requests lost"):
                    return self._strike()
                if fault == "forgotten":
                    data = _DATE.sub(lambda date: b"1".zfill(len(date[0])), data)
                if self._turning_away:
                    data = data.replace(b"Bearer ", b"Nobody ")
                self._turning_away |= fault == "turned away"
                losing_replies |= fault in ("lost reply", "all replies lost", "turned away")
                far.sendall(data)

    def _strike(self) -> None:
        if not self._fault.startswith("all"):
            self._fault = ""
        self.struck.set()
