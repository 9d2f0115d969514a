"""A Kubernetes API server without nodes. A test runs its pods as processes of test hosts."""

import base64
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from .cluster import FENCECACHE
from .hosts import Host
from .polling import wait_until
from .ports import find_free_port

PROGRAM_DIRECTORY = FENCECACHE.parent / ".tools/kubernetes/bin"
TOKEN = "test"


class Kubernetes:
    def __init__(self, directory: Path, port: int, namespace: str) -> None:
        self.directory = directory
        context = {"cluster": "test", "user": "test", "namespace": namespace}
        (directory / "kubeconfig").write_text(json.dumps({
            "current-context": "test",
            "contexts": [{"name": "test", "context": context}],
            "clusters": [{"name": "test", "cluster": {
                "server": f"https://127.0.0.1:{port}", "insecure-skip-tls-verify": True}}],
            "users": [{"name": "test", "user": {"token": TOKEN}}],
        }))

    def run_program(self, name: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        environment = {"KUBECONFIG": str(self.directory / "kubeconfig"), "HOME": str(self.directory)}
        result = subprocess.run(
            [PROGRAM_DIRECTORY / name, *map(str, arguments)], env=environment, text=True, capture_output=True,
            timeout=300, check=False)
        if check and result.returncode != 0:
            raise RuntimeError(f"{name} with arguments={arguments} failed: {result.stdout}{result.stderr}")
        return result

    def get_object(self, *arguments: str) -> Any:
        return json.loads(self.run_program("kubectl", "get", *arguments, "--output=json").stdout)

    def start_pod(self, pod: dict[str, Any], host: Host) -> None:
        """Runs the pod's container with its volumes in a directory, to which the paths in its arguments point."""
        container = pod["containers"][0]
        arguments = container["args"]
        volumes = {volume["name"]: volume for volume in pod["volumes"]}
        for mount in container["volumeMounts"]:
            target = self.directory / f"host{host.number}" / mount["name"]
            target.mkdir(parents=True)
            for source in volumes.get(mount["name"], {}).get("projected", {}).get("sources", []):
                for path, content in self.read_projected_files(source).items():
                    (target / path).parent.mkdir(exist_ok=True)
                    (target / path).write_bytes(content)
                    (target / path).chmod(volumes[mount["name"]]["projected"]["defaultMode"])
            if mount["mountPath"] != "/tmp":
                arguments = [argument.replace(mount["mountPath"], str(target)) for argument in arguments]
        host.start_process("fencecache", [str(FENCECACHE), *arguments])

    def read_projected_files(self, source: dict[str, Any]) -> dict[str, bytes]:
        [(kind, reference)] = source.items()
        data = self.get_object(kind, reference["name"])["data"]
        files = {key: base64.b64decode(text) if kind == "secret" else text.encode() for key, text in data.items()}
        items = reference.get("items", [{"key": key, "path": key} for key in files])
        return {item["path"]: files[item["key"]] for item in items if item["key"] in files}


@contextmanager
def run_api_server(directory: Path, namespace: str) -> Iterator[Kubernetes]:
    """Call it inside enter_private_network."""
    etcd_url, peer_url = (f"http://127.0.0.1:{find_free_port()}" for _ in range(2))
    port = find_free_port()
    key_file = directory / "service-account.key"
    subprocess.run(["openssl", "genrsa", "-out", key_file], check=True, capture_output=True)
    (directory / "tokens.csv").write_text(f"{TOKEN},test,test,system:masters\n")
    commands = [
        ["etcd", f"--data-dir={directory / 'etcd'}", f"--listen-client-urls={etcd_url}",
         f"--advertise-client-urls={etcd_url}", f"--listen-peer-urls={peer_url}"],
        [str(PROGRAM_DIRECTORY / "kube-apiserver"), f"--etcd-servers={etcd_url}", f"--secure-port={port}",
         "--bind-address=127.0.0.1", "--advertise-address=198.18.0.16", "--service-cluster-ip-range=10.0.0.0/24",
         f"--cert-dir={directory}", f"--token-auth-file={directory / 'tokens.csv'}", "--service-account-issuer=test",
         f"--service-account-key-file={key_file}", f"--service-account-signing-key-file={key_file}"],
    ]
    with ExitStack() as stack:
        log = stack.enter_context((directory / "api-server.log").open("w"))
        for command in commands:
            process = stack.enter_context(
                subprocess.Popen(command, stdout=log, stderr=log, env={"PATH": os.environ["PATH"]}))
            stack.callback(process.kill)
        kubernetes = Kubernetes(directory, port, namespace)
        wait_until(
            lambda: kubernetes.run_program("kubectl", "create", "namespace", namespace, check=False).returncode == 0,
            "the API server is ready")
        yield kubernetes
