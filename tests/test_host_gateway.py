"""`fencecache gateway`: a gateway that is a client of the cluster, and serves its own host."""

import grp
import http.client
import os
import shutil
import signal
import socket
import stat
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import FENCECACHE, Cluster, find_free_port, wait_until
from harness.gateway import put_value

TIMEOUT_S = 120


class Gateways:
    """Starts host gateways of one cluster, and kills those that remain."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.processes: list[subprocess.Popen[str]] = []

    def start_process(self, name: str, *options: object, credential: str = "commit") -> subprocess.Popen[str]:
        secrets = self.cluster.directory / "secrets"
        seed = self.cluster.list_nodes("relay")[0]
        arguments = [
            FENCECACHE, "gateway", f"--seeds={seed['host']}:{seed['port']}", f"--ca-file={secrets}/ca.pem",
            f"--credential-file={secrets}/{credential}.credential", f"--socket-dir={self.directory / name}", *options]
        self.processes.append(subprocess.Popen(list(map(str, arguments)), stderr=subprocess.PIPE, text=True))
        return self.processes[-1]

    def start_serving(self, name: str, *options: object, credential: str = "commit") -> subprocess.Popen[str]:
        process = self.start_process(name, *options, credential=credential)
        wait_for_log(process, "is serving")
        return process

    def connect_worker(self, name: str) -> redis.Redis:
        return redis.Redis(
            unix_socket_path=str(self.directory / name / "resp.sock"), socket_timeout=TIMEOUT_S,
            single_connection_client=True)


@pytest.fixture(name="gateways")
def create_gateways(cluster: Cluster, directory: Path) -> Iterator[Gateways]:
    cluster.run_command("up", "--relays=1", "--caches=1", "--replicas=0", "--tls")
    gateways = Gateways(cluster, directory)
    yield gateways
    for process in gateways.processes:
        process.kill()
        process.communicate()


def wait_for_log(process: subprocess.Popen[str], text: str) -> None:
    assert process.stderr is not None
    lines = []
    for line in process.stderr:
        lines.append(line)
        if text in line:
            return
    pytest.fail(f"the gateway exited without logging text={text!r}: {''.join(lines)}")


def send_http_request(path: Path, target: str) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection("any-name")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(str(path))
    connection.request("GET", target)
    with connection.sock, connection.getresponse() as response:
        return response.status, response.read()


def test_serves_workers_as_one_session_and_carries_it_between_hosts(gateways: Gateways) -> None:
    resp_port, admin_port = find_free_port(), find_free_port()
    group = grp.getgrgid(1) if os.getuid() == 0 else grp.getgrgid(os.getgid())
    gateways.start_serving(
        "a", f"--resp-port={resp_port}", f"--admin-port={admin_port}", f"--socket-group={group.gr_name}")
    gateways.start_serving("b", "--socket-mode=600", credential="read")
    writer, neighbor, remote = (gateways.connect_worker(name) for name in "aab")

    for index in range(100):
        value = f"value {index}"
        put_value(writer, "product:1", value)
        assert neighbor.get("product:1") == value.encode()
        token = gateways.connect_worker("a").execute_command("DB.TOKEN")
        assert remote.execute_command("DB.GET", "product:1", "TOKEN", token)[0] == value.encode()
    assert send_http_request(gateways.directory / "a/http.sock", "/v1/keys/product:1") == (200, b"value 99")

    status = (gateways.directory / "a/resp.sock").stat()
    assert (stat.S_IMODE(status.st_mode), status.st_gid) == (0o660, group.gr_gid)
    assert stat.S_IMODE((gateways.directory / "b/http.sock").stat().st_mode) == 0o600
    with pytest.raises(redis.ResponseError, match="REJECTED.*permission"):
        put_value(remote, "product:1", "written with the read credential")
    with pytest.raises(redis.ResponseError, match="is reserved"):
        put_value(writer, "__fencecache:members", "")

    with pytest.raises(redis.AuthenticationError):
        redis.Redis(host="127.0.0.1", port=resp_port).get("product:1")
    password = gateways.cluster.read_credential("commit")
    assert redis.Redis(host="127.0.0.1", port=resp_port, password=password).get("product:1") == b"value 99"

    with urllib.request.urlopen(f"http://127.0.0.1:{admin_port}/readyz") as response:
        assert response.read() == b"serving\n"
    with urllib.request.urlopen(f"http://127.0.0.1:{admin_port}/metrics") as response:
        assert b"gateway_requests_total" in response.read()
    assert "gateway" not in gateways.cluster.run_command("status").stdout


@pytest.mark.parametrize("stop_signal", [signal.SIGTERM, signal.SIGKILL], ids=["sigterm", "sigkill"])
def test_successor_waits_for_predecessor_and_continues_its_session(
    gateways: Gateways, stop_signal: signal.Signals
) -> None:
    admin_option = f"--admin-port={find_free_port()}"
    running = gateways.start_serving("a", admin_option)
    for index in range(3):
        successor = gateways.start_process("a", admin_option)
        wait_for_log(successor, "Ready to take over")
        put_value(gateways.connect_worker("a"), "product:1", f"value {index}")

        running.send_signal(stop_signal)
        wait_for_log(successor, "is serving")

        assert running.wait(TIMEOUT_S) == (0 if stop_signal == signal.SIGTERM else -signal.SIGKILL)
        assert gateways.connect_worker("a").get("product:1") == f"value {index}".encode()
        running = successor

    running.terminate()
    assert running.wait(TIMEOUT_S) == 0
    assert os.listdir(gateways.directory / "a") == ["gateway.lock"]


def test_successor_does_not_serve_beside_paused_predecessor(gateways: Gateways) -> None:
    paused = gateways.start_serving("a")
    worker = gateways.connect_worker("a")
    put_value(worker, "product:1", "before the pause")
    paused.send_signal(signal.SIGSTOP)

    successor = gateways.start_process("a", "--start-timeout=20")

    assert "another gateway uses --socket-dir" in successor.communicate(timeout=TIMEOUT_S)[1]
    assert successor.returncode == 1
    paused.send_signal(signal.SIGCONT)
    put_value(worker, "product:1", "after the pause")
    assert gateways.connect_worker("a").get("product:1") == b"after the pause"


def test_successor_waits_for_port_that_outlasts_the_lock(gateways: Gateways) -> None:
    running = gateways.start_serving("a")
    # The kernel releases a killed process's lock before it has closed all of its sockets.
    with socket.create_server(("127.0.0.1", find_free_port())) as predecessor_port:
        successor = gateways.start_process("a", f"--admin-port={predecessor_port.getsockname()[1]}")
        wait_for_log(successor, "Ready to take over")
        running.kill()
        wait_for_log(successor, "Waiting for address=")

    wait_for_log(successor, "is serving")
    assert gateways.connect_worker("a").get("product:1") is None


def test_successor_does_not_serve_beside_predecessor_whose_lock_file_was_deleted(gateways: Gateways) -> None:
    gateways.start_serving("a")
    (gateways.directory / "a/gateway.lock").unlink()

    successor = gateways.start_process("a")

    assert "although its gateway.lock is gone" in successor.communicate(timeout=TIMEOUT_S)[1]
    assert successor.returncode == 1
    assert gateways.connect_worker("a").get("product:1") is None


def test_stopping_gateway_deletes_only_its_own_sockets(gateways: Gateways) -> None:
    orphaned = gateways.start_serving("a")
    shutil.rmtree(gateways.directory / "a")
    gateways.start_serving("a")

    orphaned.terminate()

    assert orphaned.wait(TIMEOUT_S) == 0
    assert gateways.connect_worker("a").get("product:1") is None


def test_port_accepts_both_values_of_a_rotating_credential(gateways: Gateways) -> None:
    resp_port = find_free_port()
    gateways.cluster.run_command("credential", "add", "commit")
    gateways.start_serving("a", f"--resp-port={resp_port}")

    for name in ["commit.credential", "commit.credential.next"]:
        password = (gateways.cluster.directory / "secrets" / name).read_text().strip()
        assert redis.Redis(host="127.0.0.1", port=resp_port, password=password).get("product:1") is None


def test_port_refuses_previous_value_after_restart(gateways: Gateways) -> None:
    resp_port = find_free_port()
    gateways.cluster.run_command("credential", "add", "commit")
    secrets_directory = gateways.cluster.directory / "secrets"
    (secrets_directory / "commit.credential.next").rename(secrets_directory / "commit.credential.previous")
    gateways.start_serving("a", f"--resp-port={resp_port}")

    password = (secrets_directory / "commit.credential.previous").read_text().strip()
    with pytest.raises(redis.ResponseError, match="WRONGPASS"):
        redis.Redis(host="127.0.0.1", port=resp_port, password=password).get("product:1")


def test_port_accepts_previous_value_until_revocation(gateways: Gateways) -> None:
    resp_port, http_port = find_free_port(), find_free_port()
    previous_value = gateways.cluster.read_credential("commit")
    gateways.cluster.run_command("credential", "add", "commit")
    gateways.cluster.run_command("restart")
    gateways.cluster.run_command("credential", "switch", "commit")
    gateways.start_serving("a", f"--resp-port={resp_port}", f"--http-port={http_port}")
    previous_caller, current_caller = (
        redis.Redis(host="127.0.0.1", port=resp_port, password=value, single_connection_client=True)
        for value in (previous_value, gateways.cluster.read_credential("commit")))
    http_caller = http.client.HTTPConnection("127.0.0.1", http_port)

    def read_http_status() -> int:
        http_caller.request("GET", "/v1/keys/product:1", headers={"Authorization": f"Bearer {previous_value}"})
        with http_caller.getresponse() as response:
            response.read()
            return response.status

    put_value(previous_caller, "product:1", "Lamp")
    assert read_http_status() == 200

    gateways.cluster.run_command("credential", "revoke", "commit")
    gateways.cluster.run_command("restart", "relay-1")

    wait_until(lambda: read_http_status() == 401, "the refusal on an open connection")
    with pytest.raises(redis.AuthenticationError):
        previous_caller.get("product:1")
    with pytest.raises(redis.ResponseError, match="WRONGPASS"):
        redis.Redis(host="127.0.0.1", port=resp_port, password=previous_value).get("product:1")
    assert current_caller.get("product:1") == b"Lamp"


def test_port_accepts_previous_value_only_while_a_seed_replies(gateways: Gateways) -> None:
    resp_port = find_free_port()
    previous_value = gateways.cluster.read_credential("commit")
    gateways.cluster.run_command("credential", "add", "commit")
    gateways.cluster.run_command("restart")
    gateways.cluster.run_command("credential", "switch", "commit")
    gateways.start_serving("a", f"--resp-port={resp_port}")
    seed_pid = gateways.cluster.list_nodes("relay")[0]["pid"]

    def is_accepted() -> bool:
        try:
            with redis.Redis(host="127.0.0.1", port=resp_port, password=previous_value) as caller:
                return caller.ping()
        except redis.ResponseError as error:
            assert "WRONGPASS" in str(error)
            return False

    wait_until(is_accepted, "the acceptance of the previous value")
    # A stopped process keeps its connections open, like a host that has lost power.
    os.kill(seed_pid, signal.SIGSTOP)
    try:
        wait_until(lambda: not is_accepted(), "the refusal while the seed is silent")
    finally:
        os.kill(seed_pid, signal.SIGCONT)
    wait_until(is_accepted, "the acceptance after the seed has resumed")


def test_directories_admit_the_group_whatever_the_umask_is(gateways: Gateways) -> None:
    previous_umask = os.umask(0o077)
    try:
        gateways.start_serving("parent/a")
    finally:
        os.umask(previous_umask)

    for name in ["parent", "parent/a"]:
        assert stat.S_IMODE((gateways.directory / name).stat().st_mode) == 0o755


def test_failed_start_names_its_cause_and_changes_nothing(gateways: Gateways) -> None:
    gateways.start_serving("a")
    (gateways.directory / "file").mkdir()
    (gateways.directory / "file/resp.sock").write_text("a user's file")
    (gateways.cluster.directory / "secrets/wrong.credential").write_text("wrong")

    for process, message in [
        (gateways.start_process("file"), "exists and is not a socket"),
        (gateways.start_process("x" * 100), "use a shorter --socket-dir"),
        (gateways.start_process("b", "--socket-group=no-such-group"), "--socket-group=no-such-group does not exist"),
        (gateways.start_process("c", credential="wrong"), "does not accept the credential"),
    ]:
        assert message in process.communicate(timeout=TIMEOUT_S)[1]
        assert process.returncode in (1, 2)

    assert (gateways.directory / "file/resp.sock").read_text() == "a user's file"
    assert gateways.connect_worker("a").get("product:1") is None


def test_refuses_unsafe_options(cluster: Cluster) -> None:
    remote = ["--host=0.0.0.0", f"--resp-port={find_free_port()}"]
    socket_option = f"--socket-dir={cluster.directory}"
    with socket.create_server(("127.0.0.1", 0)) as seed:
        for options, message in [
            ([*remote, socket_option], "Add --shared-session=false"),
            ([*remote, "--shared-session=false"], "--credential-file is required"),
            ([*remote, "--shared-session=false", "--credential-file=c", "--ca-file=c"],
             "callers would send the credential unencrypted"),
            ([socket_option, "--credential-file=c"], "add --ca-file, or --plaintext"),
            ([remote[1]], "--socket-dir is required"),
            ([socket_option, "--socket-mode=rw"], "three octal digits"),
        ]:
            result = cluster.run_command("gateway", f"--seeds=127.0.0.1:{seed.getsockname()[1]}", *options, check=False)
            assert (result.returncode, message in result.stderr) == (2, True), result.stderr
