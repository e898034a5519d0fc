"""Serves the page to this machine alone."""

import errno
import secrets
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs

from skerry.errors import BadInput

HOST, USUAL_PORT = "127.0.0.1", 7380
_NAMES = HOST, "localhost"  # with any port, so that `ssh -L` works. Another name may be a web page's, rebound to us
_POLICY = "default-src 'none'; connect-src 'self'; img-src data:; style-src 'unsafe-inline'; frame-ancestors 'none'"


@contextmanager
def serving(port: int, render: Callable[[str | None, str], str]) -> Iterator[str]:
    """Yields the address. `render` gets the chosen site's name, and the nonce without which no script runs."""

    class Handler(BaseHTTPRequestHandler):
        timeout = 30

        def handle(self) -> None:
            with suppress(ConnectionError):  # a tab was closed
                super().handle()

        def do_GET(self) -> None:
            path, _, query = self.path.partition("?")
            if self.headers.get("Host", "").lower().rsplit(":", 1)[0] not in _NAMES:
                return self.send_error(HTTPStatus.FORBIDDEN, f"Open this page as {' or '.join(_NAMES)}")
            if path != "/":
                return self.send_error(HTTPStatus.NOT_FOUND)
            nonce = secrets.token_hex(16)
            page = render(next(iter(parse_qs(query).get("site", ())), None), nonce).encode()
            self.send_response(HTTPStatus.OK)
            self.send_header("Content-Type", "text/html; charset=utf-8")
            self.send_header("Content-Length", str(len(page)))
            self.send_header("Content-Security-Policy", f"{_POLICY}; script-src 'nonce-{nonce}'")
            self.send_header("Cache-Control", "no-store")
            self.end_headers()
            self.wfile.write(page)

        def log_message(self, format: str, *args: object) -> None:
            pass

    try:
        server = ThreadingHTTPServer((HOST, port), Handler)
    except OSError as error:
        reason = "another program uses it" if error.errno == errno.EADDRINUSE else error.strerror
        raise BadInput(f"cannot serve on port {port}: {reason}. Give another with --port, or 0 for any") from None
    with server:
        threading.Thread(target=server.serve_forever, args=(0.1,), daemon=True).start()
        try:
            yield f"http://{HOST}:{server.server_port}/"
        finally:
            server.shutdown()
