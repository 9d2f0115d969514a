"""Test hosts on one machine. Each has its own network and PID namespace, and all share a bridge."""

import contextlib
import ctypes
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from .polling import wait_until

SUBNET = "198.18.0.0/24"
MAX_HOST_NUMBER = 16
CLONE_NEWNET = 0x40000000


def format_address(host_number: int) -> str:
    return f"198.18.0.{host_number}"


def format_mac_address(host_number: int) -> str:
    return f"02:00:00:00:00:{host_number:02x}"


def run_ip_commands(commands: list[str], prefix: list[str] | None = None) -> None:
    subprocess.run([*(prefix or []), "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)


def list_interface_commands(interface: str, host_number: int) -> list[str]:
    """The neighbor entries are permanent, so a lost host causes timeouts and never a prompt error.

    A packet that arrives once the address is set can have created an entry already.
    """
    return [
        "link set lo up", f"link set {interface} address {format_mac_address(host_number)} up",
        f"address add {format_address(host_number)}/24 dev {interface}",
        *(f"neighbor replace {format_address(number)} lladdr {format_mac_address(number)} dev {interface}"
          for number in range(1, MAX_HOST_NUMBER + 1) if number != host_number)]


@contextlib.contextmanager
def enter_private_network() -> Iterator[None]:
    """Moves this thread into a new network namespace that has the bridge and the last host number."""
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net", "rb") as original_namespace:
        if libc.unshare(CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "cannot create a network namespace")
        try:
            run_ip_commands(["link add bridge0 type bridge", *list_interface_commands("bridge0", MAX_HOST_NUMBER)])
            yield
        finally:
            libc.setns(original_namespace.fileno(), CLONE_NEWNET)


class Host:
    """A host on the bridge of enter_private_network. Its processes end when it is powered off."""

    def __init__(self, number: int, log_directory: Path) -> None:
        self.number = number
        self.address = format_address(number)
        self.log_directory = log_directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.prefix: list[str] = []
        self.interface = f"veth{number}"

    @property
    def is_running(self) -> bool:
        return "init" in self.processes

    def power_on(self) -> None:
        self.prefix = []
        # PID 1 of the host reaps orphans.
        self.start_process("init", ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child",
                                    "bash", "-c", "while :; do sleep 1 & wait; done"])
        init_pid = self.find_pid("init")
        wait_until(lambda: Path(f"/proc/{init_pid}/comm").read_text() == "bash\n", "the host has its /proc")
        self.prefix = ["nsenter", "--net", "--pid", "--mount", f"--target={init_pid}"]
        run_ip_commands([f"link add {self.interface} type veth peer name eth0 netns {init_pid}",
                         f"link set {self.interface} master bridge0 up"])
        run_ip_commands(list_interface_commands("eth0", self.number), self.prefix)

    def power_off(self) -> None:
        """The link goes first, so that no peer receives a reset."""
        if self.is_running:
            run_ip_commands([f"link delete {self.interface}"])
            self.processes["init"].kill()
            while self.processes:
                self.processes.popitem()[1].wait()

    def disconnect(self) -> None:
        run_ip_commands([f"link set {self.interface} nomaster"])

    def reconnect(self) -> None:
        run_ip_commands([f"link set {self.interface} master bridge0"])

    def set_link(self, other: "Host", is_up: bool) -> None:
        """Drops the packets between two hosts unless is_up. Both stay reachable for the others."""
        for source, target in (self, other), (other, self):
            mac_address = format_mac_address(target.number if is_up else 0)
            run_ip_commands([f"neighbor replace {target.address} lladdr {mac_address} dev eth0"], source.prefix)

    def start_process(self, name: str, command: list[str]) -> None:
        """Linux can divide CPU time by session, which would give all hosts together the share of one process."""
        with (self.log_directory / f"host{self.number}-{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(
                [*self.prefix, *command], stdin=subprocess.DEVNULL, stdout=log, stderr=log, cwd="/",
                start_new_session=True)

    def stop_process(self, name: str, signal_number: int) -> None:
        os.kill(self.find_pid(name), signal_number)
        self.processes.pop(name).wait(120)

    def find_pid(self, name: str) -> int:
        """Returns the id of the process inside the host, which is the child of the one that was started."""
        parent_pid = self.processes[name].pid
        children_file = Path(f"/proc/{parent_pid}/task/{parent_pid}/children")
        return int(wait_until(lambda: children_file.read_text().split(), f"process {name} has started")[0])
