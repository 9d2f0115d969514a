"""Checks in headless Chromium that a web page cannot use a loopback gateway."""

import json
import os
import queue
import socket
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from .cluster import Cluster
from .connections import HOST
from .record import Call, Write

PAGE = Path(__file__).with_name("browser.html")
KEY = "product:1"
BODY = "confidential"
# The same site as the gateway, another site, and a name that resolves to loopback (DNS rebinding).
PAGE_HOSTS = [HOST, "localhost", "shop.test"]


Reports = queue.Queue[dict[str, str]]


def start_page_server(gateway_port: int, reports: Reports) -> ThreadingHTTPServer:
    class Handler(BaseHTTPRequestHandler):
        """Forwards API requests unchanged, which is what the gateway sees after DNS rebinding."""

        def do_GET(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path == "/report":
                reports.put(json.loads(body))
            if not self.path.startswith("/v1/"):
                self.wfile.write(
                    b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\n\r\n" + PAGE.read_bytes()
                )
                return
            lines = [
                self.requestline,
                *(f"{name}: {value}" for name, value in self.headers.items()),
            ]
            with socket.create_connection((HOST, gateway_port), 10) as gateway:
                gateway.sendall("\r\n".join([*lines, "", ""]).encode() + body)
                self.wfile.write(gateway.recv(65_536))

        do_PUT = do_DELETE = do_POST = do_GET

    server = ThreadingHTTPServer((HOST, 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def load_page(url: str, directory: Path, reports: Reports) -> dict[str, str]:
    """Returns the result of each of the page's attempts. No other host name resolves."""
    rules = f"MAP shop.test {HOST}, MAP localhost {HOST}, MAP * ~NOTFOUND, EXCLUDE {HOST}"
    command = ["chromium", "--headless", "--no-proxy-server"]
    # Chromium refuses to run as root with its sandbox.
    command += ["--no-sandbox"] if os.geteuid() == 0 else []
    command += ["--disable-background-networking", f"--host-resolver-rules={rules}"]
    command += [f"--user-data-dir={directory / 'profile'}", url]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as browser:
        try:
            return reports.get(timeout=120)
        finally:
            browser.terminate()


def check_browser_protection(directory: Path) -> bool:
    # The polls of a shared session's roster would count in reads_total.
    # In commit mode a page needs no permit, so only the checks under test stop its writes.
    settings = {"shared_session": False, "redis_write_modes": {"gateway-1": "commit"}}
    cluster = Cluster(directory, {"gateway": settings})
    try:
        cluster.start_nodes("--caches=1", "--replicas=0")
        gateway = cluster.nodes["gateway-1"]
        connection = cluster.open_connection("http", "gateway-1")
        commit, read = (
            Call(writes=[Write(KEY, BODY)], transaction_id="1"),
            Call(keys=[KEY], primary=True),
        )
        connection.execute_calls([commit])
        read_count = cluster.read_metric("gateway-1", "reads_total")
        reports = Reports()
        server = start_page_server(gateway["http_port"], reports)
        query = f"http_port={gateway['http_port']}&resp_port={gateway['resp_port']}"
        results = {
            f"{host} {attempt}": result
            for host in PAGE_HOSTS
            for attempt, result in load_page(
                f"http://{host}:{server.server_port}/?{query}", directory, reports
            ).items()
        }
        server.shutdown()
        connection.execute_calls([read])
        # The count covers responses that the browser hid from the page.
        read_count = cluster.read_metric("gateway-1", "reads_total") - read_count - 1
    finally:
        cluster.stop_processes()
    (directory / "attempts.json").write_text(json.dumps(results, indent=2))
    disclosure_count = sum(BODY in result for result in results.values())
    is_unchanged = [answer.version for answer in read.answers] == commit.versions != []
    print(f"attempt_count={len(results)} {disclosure_count=} {read_count=:.0f} {is_unchanged=}")
    return is_unchanged and disclosure_count == 0 and read_count == 0
