"""The admin port of a host gateway during a rotation of the monitoring credential."""

import http.client

from harness import expect_failure, find_free_port
from test_host_gateway import Gateways, create_gateways  # noqa: F401


@expect_failure("the admin port cannot learn when the cluster revokes a previous value, so it accepts none")
def test_admin_port_accepts_previous_value_before_revocation(gateways: Gateways) -> None:
    cluster, admin_port = gateways.cluster, find_free_port()
    previous_value = cluster.read_credential("monitoring")
    cluster.run_command("credential", "add", "monitoring")
    cluster.run_command("restart")
    cluster.run_command("credential", "switch", "monitoring")
    credential_file = cluster.directory / "secrets/monitoring.credential"
    gateways.start_serving("a", f"--admin-port={admin_port}", f"--monitoring-credential-file={credential_file}")

    def read_status(credential: str) -> int:
        connection = http.client.HTTPConnection("127.0.0.1", admin_port, timeout=60)
        connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {credential}"})
        with connection.getresponse() as response:
            return response.status

    if (status := read_status(cluster.read_credential("monitoring"))) != 200:
        raise RuntimeError(f"the current value got {status=}")
    assert read_status(previous_value) == 200
