"""Server-sent events that resume without a gap."""

import json
import os
import time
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

    def __init__(
        self, transport: Transport, model: type[T], path: str, query: Query, last_event_id: str | None
    ) -> None:
        self.last_event_id = last_event_id
        self._transport, self._model, self._path, self._query = transport, model, path, query
        self._connection = transport.connection()
        self._process = os.getpid()
        self._response: HTTPResponse | None = transport.retry(self._connect)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> T:
        if self._process != os.getpid():
            self.close()
        while True:
            if self._response is None:
                self._response = self._transport.retry(self._connect)
            try:
                if data := self._read_event(self._response):
                    return parse(self._model, json.loads(data))
            except (OSError, HTTPException) as error:
                self.close()
                if not self._transport.retry_for:
                    raise Unreachable(f"the stream broke: {error}") from error
                time.sleep(FIRST_BACKOFF)

    def close(self) -> None:
        """Drop the connection."""
        if self._process != os.getpid():
            # The parent's is only let go: to close it takes a lock that one of its threads may have held.
            self._process, self._response = os.getpid(), None
            self._connection = self._transport.connection()
        if self._response is not None:
            self._response.close()
            self._response = None
        self._connection.close()

    def _connect(self) -> HTTPResponse:
        """Open a connection, and read the position with which a node starts every stream."""
        headers = {"Last-Event-ID": self.last_event_id} if self.last_event_id else None
        try:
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
