"""HTTP to one node: connections, refusals and retries."""

import json
import os
import random
import ssl
import time
from collections import deque
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from email.utils import mktime_tz, parsedate_tz
from http import HTTPStatus
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from io import BytesIO
from typing import Any, TypeVar
from urllib.parse import urlencode, urlsplit

from .errors import EchomemError, Problem, Unreachable
from .models import View, parse

T = TypeVar("T")
Query = Mapping[str, str | int | None]

FIRST_BACKOFF = 0.05
LONGEST_BACKOFF = 2.0
# A node answers within seconds, and a stream has a heartbeat every 15.
SILENCE_LIMIT = 45.0
NOT_A_NODE = "the reply is not from an echomem node"
TOO_LARGE_FOR_PROXY = (
    "a proxy before the node takes no request of this size; "
    "its operator can raise the limit, such as nginx's client_max_body_size"
)


class BrokenOff(Unreachable):
    """The node began to send a file, and did not end. It passes on what its store sends."""


class Transport:
    """Safe for use from several threads, and after a fork: each call has a connection to itself."""

    def __init__(self, api: str, token: str, retry_for: float) -> None:
        self._url = urlsplit(api.strip())
        if self._url.scheme not in ("http", "https") or not self._url.hostname:
            raise ValueError(f"a node's address looks like http://127.0.0.1:7400, not {api!r}")
        self._headers = {"Authorization": f"Bearer {token.strip()}", "Content-Type": "application/json"}
        self._tls = ssl.create_default_context() if self._url.scheme == "https" else None
        self._idle: deque[tuple[int, HTTPConnection]] = deque()  # each with the process that opened it
        self.retry_for = retry_for

    def close(self) -> None:
        while self._idle:
            self._idle.pop()[1].close()

    def connection(self) -> HTTPConnection:
        if self._tls:
            return HTTPSConnection(self._url.netloc, timeout=SILENCE_LIMIT, context=self._tls)
        return HTTPConnection(self._url.netloc, timeout=SILENCE_LIMIT)

    def _idle_connection(self) -> HTTPConnection:
        """Raise IndexError if there is none. One that came through a fork is still the parent's."""
        while True:
            process, connection = self._idle.pop()
            if process == os.getpid():
                return connection
            connection.close()

    def send(
        self,
        connection: HTTPConnection,
        path: str,
        query: Query,
        body: bytes | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> HTTPResponse:
        """Make one attempt: a POST if there is a body. A refusal is raised as a Problem."""
        target = self._url.path.rstrip("/") + path
        if given := {name: value for name, value in query.items() if value is not None}:
            target += "?" + urlencode(given)
        # By TE the node knows that no nginx is in the way.
        headers = {"TE": "trailers", **self._headers, **(headers or {})}
        if connection.sock is None:
            connection.connect()
        line = connection.sock
        line.settimeout(connection.timeout)
        if body is None:
            connection.request("GET", target, None, headers)
        else:
            _post(connection, target, body, headers)
        response = connection.getresponse()
        line.settimeout(SILENCE_LIMIT)
        if response.status >= 300:
            with response:
                raise _problem_in(response)
        return response

    def call(self, path: str, query: Query, value: object = None) -> Any:
        """Make a JSON call, and return the reply with what it covers. Every attempt sends the same bytes."""
        body = None if value is None else json.dumps(value, allow_nan=False).encode()
        return self.retry(lambda limit: self.attempt(limit, path, query, body))

    def transfer(self, path: str, body: bytes | None = None, *, retries: bool = True) -> bytes:
        """Send or read a file."""
        answered = False

        def attempt(limit: float) -> bytes:
            nonlocal answered
            answered = False
            with closing(self.connection()) as connection:
                connection.timeout = limit
                response = self.send(connection, path, {}, body, {"Content-Type": "application/octet-stream"})
                answered = True
                return _body_of(response)

        try:
            return self.retry(attempt, retry_for=None if retries else 0)
        except Unreachable as error:
            if answered and body is None:
                raise BrokenOff("its download from the store of artifacts broke off") from error
            raise

    def attempt(self, limit: float, path: str, query: Query, body: bytes | None = None) -> Any:
        """Make a JSON call once. The node has `limit` seconds of silence before its reply."""
        try:
            return self._exchange(self._idle_connection(), limit, path, query, body)
        except (IndexError, ConnectionError, ssl.SSLEOFError):  # none was idle, or the node had closed it
            return self._exchange(self.connection(), limit, path, query, body)

    def _exchange(
        self, connection: HTTPConnection, limit: float, path: str, query: Query, body: bytes | None
    ) -> Any:
        connection.timeout = limit
        try:
            response = self.send(connection, path, query, body)
            reply = _body_of(response)
        except BaseException:
            connection.close()
            raise
        self._idle.append((os.getpid(), connection))
        try:
            clock = {"node_time": text} if (text := response.getheader("Echomem-Time")) else {}
            return _coverage(response) | clock | json.loads(reply)
        except ValueError as error:
            if response.headers.get_content_type() == "application/json" and reply.startswith(b"{"):
                raise IncompleteRead(reply) from error  # a proxy may take a node's death for the reply's end
            raise EchomemError(f"{self._url.netloc}: {NOT_A_NODE}") from error

    def retry(
        self,
        attempt: Callable[[float], T],
        pause: Callable[[float], None] | None = None,
        retry_for: float | None = None,
    ) -> T:
        """Repeat `attempt` until it succeeds, fails for good, or the time for retries is spent.

        It is given the seconds in which the node must start its answer. After a time-out that is only the
        time for retries: enough to tell a dead connection from a frozen node.
        """
        deadline, limit, timed_out = None, SILENCE_LIMIT, False
        backoff = FIRST_BACKOFF
        while True:
            failure: Problem | Unreachable
            try:
                return attempt(limit)
            except Problem as problem:
                if not problem.temporary:
                    raise
                failure, wait = problem, max(backoff, problem.retry_after)
            except ssl.SSLCertVerificationError as error:
                raise Unreachable(f"{error} (SSL_CERT_FILE names the certificates to trust)") from error
            except (OSError, HTTPException) as error:
                failure, wait = Unreachable(f"no answer from {self._url.netloc}: {error}"), backoff
                timed_out = isinstance(error, TimeoutError)
            wait *= random.uniform(1, 1.25)  # so that clients refused together do not return together
            deadline = deadline or time.monotonic() + (self.retry_for if retry_for is None else retry_for)
            if time.monotonic() + wait > deadline:
                raise failure
            (pause or time.sleep)(wait)
            backoff = min(2 * backoff, LONGEST_BACKOFF)
            if timed_out:
                limit = min(SILENCE_LIMIT, max(FIRST_BACKOFF, deadline - time.monotonic()))


def _post(connection: HTTPConnection, target: str, body: bytes, headers: Mapping[str, str]) -> None:
    """Send a body in pieces, since a socket's time-out is for the whole of one send."""
    # Buffers may take minutes of it at once, so the node is asked to say that it is still arriving.
    headers = {
        **headers,
        "Content-Length": str(len(body)),
        "Echomem-Progress": "true",
        "Echomem-Progress-If": "direct",
    }
    # A node that has refused stops reading. Its answer is then waiting, and if none is, reading fails too.
    with suppress(ConnectionError, ssl.SSLEOFError):
        connection.request("POST", target, BytesIO(body), headers)


def problem_of(document: Mapping[str, Any], retry_after: float = 0) -> Problem:
    return Problem(
        document["status"],
        document.get("detail", ""),
        document.get("field", ""),
        document.get("missing", ()),
        retry_after,
        type=document.get("type", ""),
        reason=document.get("reason", ""),
        view=parse(View, document) if "roster" in document else None,
    )


def _problem_in(response: HTTPResponse) -> Problem:
    """Read a refusal, which may have come from a proxy and be no problem document."""
    document = {"detail": NOT_A_NODE}
    if response.status < 400 and (moved := response.getheader("Location")):
        document = {"detail": f"nothing was done: the address redirects to {moved}"}
    elif response.headers.get_content_type() == "application/problem+json":
        document = json.loads(_body_of(response))
    elif response.status == HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
        document = {"detail": TOO_LARGE_FOR_PROXY}
    try:
        return problem_of(
            {**_coverage(response), **document, "status": response.status}, _retry_after(response)
        )
    except ValueError as error:  # a header was cut in its value
        raise IncompleteRead(b"") from error


def _body_of(response: HTTPResponse) -> bytes:
    """Read a node's reply. http.client takes one cut in its headers for whole, and empty."""
    delimited = response.chunked or response.status == 204 or response.getheader("Content-Length") == "0"
    if (body := response.read()) or delimited:
        return body
    raise IncompleteRead(body)


def _retry_after(response: HTTPResponse) -> float:
    """Return the seconds to wait, which the header gives as a number or a date."""
    value = response.getheader("Retry-After", "")
    if value.isdecimal():
        return int(value)
    date = parsedate_tz(value)
    return max(0, mktime_tz(date) - time.time()) if date else 0


def _coverage(response: HTTPResponse) -> dict[str, object]:
    """Return the fields of a View that a node gives in the headers of every reply."""
    connected, slash, roster = response.getheader("Echomem-Connected", "").partition("/")
    if not slash:
        return {}
    synced_at = response.getheader("Echomem-Synced-At")
    return {
        "connected": int(connected),
        "roster": int(roster),
        "synced_at": None if synced_at == "never" else synced_at,
        "via": response.getheader("Echomem-Via"),
    }
