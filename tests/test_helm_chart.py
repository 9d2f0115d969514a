"""Installs the chart on a real API server, and runs the pods that it defines as processes."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
import redis
from harness import FENCECACHE, Cluster, Database, wait_until
from harness.gateway import put_value
from harness.hosts import MAX_HOST_NUMBER, SUBNET, Host, enter_private_network, format_address
from harness.kubernetes import Kubernetes, run_api_server

CHART = FENCECACHE.parent / "deploy/chart"

pytestmark = pytest.mark.slow


@pytest.fixture(name="kubernetes")
def start_kubernetes(directory: Path) -> Iterator[Kubernetes]:
    with enter_private_network(), run_api_server(directory, "shop") as kubernetes:
        yield kubernetes


def list_hosts(name: str, count: int) -> str:
    return ",".join(f"{name}-{number}.shop.svc" for number in range(1, count + 1))


def start_database(directory: Path, cluster: Cluster, stack: ExitStack) -> list[str]:
    """Returns the options of `init`."""
    database = Database(directory / "postgres")
    database.create_primary()
    stack.callback(database.stop_server)
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_sql("ALTER SYSTEM SET listen_addresses = '*'")
    with (database.directory / "pg_hba.conf").open("a") as rules:
        rules.write(f"host all all {SUBNET} trust\n")
    database.stop_server()
    database.start_server()
    url = database.url.replace("127.0.0.1", format_address(MAX_HOST_NUMBER))
    return [f"--postgres-url={url}", f"--primary-hosts={list_hosts('origin', 2)}"]


@pytest.mark.parametrize("database_name", ["postgres", "store"])
def test_serves_from_rendered_pods(
    database_name: str, directory: Path, kubernetes: Kubernetes, cluster: Cluster
) -> None:
    with ExitStack() as stack:
        store_options = [f"--primary-hosts={list_hosts('store', 3)}", "--replicas=0"]
        output = directory / "output"
        cluster.run_command(
            "init", f"--output={output}", "--zones=a,b,c", f"--relay-hosts={list_hosts('relay', 2)}",
            f"--cache-hosts={list_hosts('cache', 3)}",
            *(start_database(directory, cluster, stack) if database_name == "postgres" else store_options))
        secrets = output / "secrets"
        create_secret = ["kubectl", "create", "secret", "generic"]
        for bundle in (output / "hosts").iterdir():
            kubernetes.run_program(*create_secret, bundle.name.split(".")[0], f"--from-file={bundle / 'secrets'}")
        kubernetes.run_program(
            *create_secret, "fencecache-client", f"--from-file=credential={secrets / 'commit.credential'}",
            f"--from-file={secrets / 'monitoring.credential'}", f"--from-file={secrets / 'ca.pem'}")
        kubernetes.run_program("kubectl", "label", "namespace", "shop", "pod-security.kubernetes.io/warn=restricted")

        installation = kubernetes.run_program(
            "helm", "install", "shop", CHART, f"--set-file=config={output / 'fencecache.json'}",
            "--set=gateway.enabled=true,gateway.plaintext=true")

        assert "PodSecurity" not in installation.stderr
        installed = json.loads(kubernetes.get_object("configmap", "shop-config")["data"]["fencecache.json"])
        assert installed.get("cluster_id") == json.loads((output / "fencecache.json").read_text()).get("cluster_id")
        workloads = kubernetes.get_object("statefulsets,deployments")["items"]
        hosts = {each["metadata"]["name"]: Host(number, directory) for number, each in enumerate(workloads, 1)}
        hosts_file = directory / "hosts"
        hosts_file.write_text("".join(f"{host.address} {name}.shop.svc\n" for name, host in hosts.items()))
        pods = [each["spec"]["template"]["spec"] for each in workloads]
        assert {pod["nodeSelector"]["topology.kubernetes.io/zone"] for pod in pods} == {"a", "b", "c"}
        for pod, host in zip(pods, hosts.values()):
            host.power_on()
            stack.callback(host.power_off)
            subprocess.run([*host.prefix, "mount", "--bind", hosts_file, "/etc/hosts"], check=True)
            kubernetes.start_pod(pod, host)
        for pod, host in zip(pods, hosts.values()):
            container = pod["containers"][0]
            probe = container["readinessProbe"]["httpGet"]
            url = f"{probe['scheme']}://{host.address}:{container['ports'][0]['containerPort']}{probe['path']}"
            command = ["curl", "--fail", "--silent", "--insecure", "--noproxy", "*", url]
            wait_until(lambda: subprocess.run(command, check=False).returncode == 0, f"url={url} is ready")

        password = (secrets / "commit.credential").read_text().strip()
        writer, reader = (redis.Redis(hosts[f"shop-gateway-{zone}"].address, password=password) for zone in "ab")
        put_value(writer, "product:1", '{"id":1}')
        assert reader.get("product:1") == b'{"id":1}'


def test_refuses_host_outside_namespace(directory: Path, kubernetes: Kubernetes, cluster: Cluster) -> None:
    cluster.run_command("init", f"--output={directory / 'output'}", "--hosts=a.other.svc,b.other.svc,c.other.svc")

    result = kubernetes.run_program(
        "helm", "install", "shop", CHART, f"--set-file=config={directory / 'output/fencecache.json'}", check=False)

    assert "host=a.other.svc, which must be NAME.shop.svc" in result.stderr
