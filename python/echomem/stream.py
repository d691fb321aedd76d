"""Server-sent events that resume without a gap."""

import json
import os
import socket
import threading
from contextlib import suppress
from http.client import HTTPException, HTTPResponse
from typing import Generic, Self, TypeVar

from .errors import Unreachable
from .models import parse
from .transport import FIRST_BACKOFF, Query, Transport

T = TypeVar("T")


class Stream(Generic[T]):
    """An endless iterator of events, open from the moment it is made.

    When the connection breaks it resumes after `last_event_id`; save that to resume in another
    process. A Problem with status 410 means that the node no longer has the stream's history.
    After any other error, iteration may go on. After a fork, each process gets every later event.
    """

    _response: HTTPResponse | None

    def __init__(
        self, transport: Transport, model: type[T], path: str, query: Query, last_event_id: str | None
    ) -> None:
        self.last_event_id = last_event_id
        self._transport, self._model, self._path, self._query = transport, model, path, query
        self._start_in_this_process()
        self._response = transport.retry(self._connect)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        self._leave_parent()
        with self._reading:
            while not self._closed.is_set():
                position = self.last_event_id
                try:
                    if data := self._next_data():
                        return parse(self._model, json.loads(data))
                except Unreachable:
                    if not self._closed.is_set():
                        raise
                except BaseException as error:  # such as a signal's: an event that it cut short comes again
                    if not isinstance(error, TypeError | ValueError):  # one that is malformed does not
                        self.last_event_id = position
                    self._disconnect()
                    raise
            self._disconnect()
        raise StopIteration

    def close(self) -> None:
        """End the iteration for good. Any thread may call it, even while another waits for an event."""
        self._leave_parent()
        self._closed.set()
        if self._socket is not None:
            with suppress(OSError):
                # This wakes a reader. TLS's own shutdown would drop the state that the reader is using.
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)
        if self._reading.acquire(blocking=False):  # or else the reader disconnects
            try:
                self._disconnect()
            finally:
                self._reading.release()

    def _start_in_this_process(self) -> None:
        self._process = os.getpid()
        self._connection = self._transport.connection()
        self._socket: socket.socket | None = None
        self._response = None
        self._reading, self._closed = threading.Lock(), threading.Event()

    def _leave_parent(self) -> None:
        """After a fork, let go of the parent's connection, and of locks that its threads may have held."""
        if self._process != os.getpid():
            closed = self._closed.is_set()
            self._start_in_this_process()
            if closed:
                self._closed.set()

    def _next_data(self) -> bytes:
        """Return the next event's data, which is empty after a heartbeat or a break."""
        if self._response is None:
            self._response = self._transport.retry(self._connect, self._pause)
        try:
            return self._read_event(self._response)
        except (OSError, HTTPException) as error:
            self._disconnect()
            if not self._transport.retry_for:
                raise Unreachable(f"the stream broke: {error}") from error
            self._pause(FIRST_BACKOFF)
            return b""

    def _pause(self, seconds: float) -> None:
        if self._closed.wait(seconds):
            raise Unreachable("the stream was closed")

    def _disconnect(self) -> None:
        if self._response is not None:
            self._response.close()
            self._response = None
        self._connection.close()

    def _connect(self, limit: float) -> HTTPResponse:
        """Open a connection, and read the position with which a node starts every stream."""
        headers = {"Last-Event-ID": self.last_event_id} if self.last_event_id else None
        self._connection.timeout = limit
        try:
            self._connection.connect()
            self._socket = self._connection.sock
            self._pause(0)  # close may have come before there was a socket to shut down
            response = self._transport.send(self._connection, self._path, self._query, headers=headers)
            self._read_event(response)
        except BaseException:
            self._connection.close()
            raise
        return response

    def _read_event(self, response: HTTPResponse) -> bytes:
        """Read up to a blank line. The position moves only then, so an event cut short is sent again."""
        event_id, data = self.last_event_id, b""
        while line := response.readline():
            if line == b"\n":
                self.last_event_id = event_id
                return data
            name, _, value = line.rstrip(b"\n").partition(b": ")
            if name == b"id":
                event_id = value.decode()
            elif name == b"data":
                data += value
        raise ConnectionError("the node ended it")
