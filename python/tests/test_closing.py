"""Closing a stream while another thread reads it."""

import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

from echomem import Client

OPENING = b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\nid: 1\n\n"
PATIENCE = 10


class Closing(unittest.TestCase):
    def setUp(self) -> None:
        self.server = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.server.settimeout(PATIENCE)
        client = Client(f"http://127.0.0.1:{self.server.getsockname()[1]}", "token", retry_for=600)
        with ThreadPoolExecutor() as pool:
            opened = pool.submit(client.feed)
            self.node = self.accept()
            self.node.sendall(OPENING)
            self.stream = opened.result()
        self.ended = threading.Event()
        threading.Thread(target=self.read, daemon=True).start()

    def accept(self) -> socket.socket:
        connection = self.enterContext(self.server.accept()[0])
        connection.settimeout(PATIENCE)
        connection.recv(4096)
        return connection

    def read(self) -> None:
        if not list(self.stream):
            self.ended.set()

    def check_that_close_ends_the_reader(self) -> None:
        time.sleep(0.1)  # so that it is likely to be waiting
        threading.Thread(target=self.stream.close, daemon=True).start()
        self.assertTrue(self.ended.wait(PATIENCE))
        self.assertIsNone(next(self.stream, None))
        self.assertEqual(self.stream.last_event_id, "1")

    def test_while_it_waits_for_an_event(self) -> None:
        self.node.sendall(b"id: 2\ndata: {")
        self.check_that_close_ends_the_reader()

    def test_while_it_waits_for_a_reply(self) -> None:
        self.node.close()
        self.accept()
        self.check_that_close_ends_the_reader()

    def test_while_it_waits_to_retry(self) -> None:
        self.node.close()
        self.accept().sendall(b"HTTP/1.1 503 Busy\r\nRetry-After: 60\r\nContent-Length: 0\r\n\r\n")
        self.check_that_close_ends_the_reader()
