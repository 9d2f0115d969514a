"""Checks what the documentation promises of single requests, with TLS and on both databases."""

import json
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .cluster import Cluster
from .interface_case import COMMIT_MODE_GATEWAY, SETTINGS, InterfaceCase, create_value, format_path
from .postgres import Postgres
from .record import STALENESS_BOUND_S

MAX_VALUE_BYTES = 1 << 20


class CommonChecks(InterfaceCase):
    def test_credentials_limit_access(self) -> None:
        path, value = format_path(self.key), create_value(self.key, "v1")
        guest, reader = self.open_resp(credential=""), self.open_resp(credential="read")
        self.assert_resp_error(guest.execute_command("GET", self.key), "^NOAUTH")
        self.assert_resp_error(guest.execute_command("AUTH", "wrong"), "^WRONGPASS")
        self.assert_resp_error(reader.execute_command("DB.PUT", self.key, value), "^NOPERM")
        self.assert_http_error(self.request_http("GET", path, credential=""), 401, "^NOAUTH")
        self.assertEqual(self.request_http("GET", path, credential="monitoring").status, 401)
        self.assertEqual(self.request_http("PUT", path, value, credential="read").status, 403)
        self.assert_resp_error(self.resp.execute_write("DB.DELETE", "__fencecache:members"), "^REJECTED")
        self.assert_body(self.key, None)

    def test_admin_port_shows_only_health_without_its_credential(self) -> None:
        for path, credential, is_allowed in [
            ("/readyz", "", True),
            ("/metrics", "", False),
            ("/status", "commit", False),
            ("/metrics", "monitoring", True),
        ]:
            response = self.request_http("GET", path, None, None, credential, "admin_port")
            self.assertIn(response.status, [200] if is_allowed else [401, 403], path)

    def test_no_log_or_process_argument_has_a_secret(self) -> None:
        paths = [*(self.cluster.data_directory / "logs").iterdir()]
        paths += [Path(f"/proc/{node['pid']}/cmdline") for node in self.cluster.nodes.values()]
        text = b"".join(path.read_bytes() for path in paths)
        for path in self.cluster.secrets_directory.iterdir():
            if path.suffix != ".pem":
                self.assertEqual(path.stat().st_mode & 0o777, 0o600, path)
                self.assertFalse(path.read_bytes().strip() in text, path)

    def test_request_beyond_a_limit_names_it_and_changes_nothing(self) -> None:
        execute = self.open_resp(COMMIT_MODE_GATEWAY).execute_command
        self.commit_body(self.key, "v1")
        keys = [self.key, *(f"product:{-index}" for index in range(10_000))]
        self.assert_resp_error(execute("GET", "k" * 1025), "1024")
        self.assert_resp_error(execute("MGET", *keys[:1001]), "1000")
        self.assert_resp_error(execute("DEL", *keys), "10000")
        self.assert_resp_error(execute("SET", self.key, bytes(MAX_VALUE_BYTES + 1)), "1048576")
        self.assert_http_error(self.request_http("GET", format_path("k" * 1025)), 400, "1024")
        body = json.dumps({"keys": keys[:1001]}).encode()
        self.assert_http_error(self.request_http("POST", "/v1/batch-get", body), 400, "1000")
        self.assertEqual(len(execute("MGET", *keys[:1000])), 1000)
        self.assert_body(self.key, "v1")

    def test_batch_key_without_an_encoding_is_refused(self) -> None:
        for key in [rb"\ud83c", b"\xe9"]:
            response = self.request_http("POST", "/v1/batch-get", b'{"keys": ["%b"]}' % key)
            self.assert_http_error(response, 400, "surrogate|UTF-8")

    def test_cache_aside_writes_change_nothing_by_default(self) -> None:
        self.commit_body(self.key, "v1")
        value = create_value(self.key, "v2")
        self.assert_resp_error(self.resp.execute_command("SET", self.key, value), "DB.PUT")
        self.assert_resp_error(self.resp.execute_command("DEL", self.key), "DB.DELETE")
        reply = self.open_resp(COMMIT_MODE_GATEWAY).execute_command("SET", self.key, value, "EX", 5)
        self.assert_resp_error(reply, "DB.PUT")
        self.assert_body(self.key, "v1")

    def test_concurrent_deletes_count_each_row_once(self) -> None:
        clients = [self.open_resp(COMMIT_MODE_GATEWAY) for _ in range(4)]
        keys = [self.key, self.create_key(), self.create_key()]
        with ThreadPoolExecutor(len(clients)) as executor:
            for _ in range(30):
                for key in keys[:2]:
                    self.commit_body(key, "v1")
                counts = executor.map(lambda client: int(client.execute_command("DEL", *keys)), clients)
                self.assertEqual(sorted(counts), [0, 0, 0, 2])
        self.assert_body(self.key, None)

    def test_invalid_token_fails_only_its_own_request(self) -> None:
        self.commit_body(self.key, "v1")
        for token in [b"forged", self.resp.execute_command("DB.TOKEN")[:-4]]:
            self.assert_resp_error(self.resp.execute_command("DB.GET", self.key, "TOKEN", token), "^BADTOKEN")
            self.assert_resp_error(self.resp.execute_write("DB.DELETE", self.key, "TOKEN", token), "^BADTOKEN")
        self.assert_body(self.key, "v1")

    def test_permit_cannot_commit_other_writes(self) -> None:
        execute = self.resp.execute_command
        permit = execute("DB.PERMIT")
        execute("DB.PUT", self.key, create_value(self.key, "v1"), "PERMIT", permit)
        self.assert_resp_error(execute("DB.DELETE", self.key, "PERMIT", permit), "^REJECTED")
        self.assert_body(self.key, "v1")

    def test_http_caches_must_revalidate(self) -> None:
        path = format_path(self.key)
        absent = self.request_http("GET", path)
        condition = {"If-None-Match": f'"{self.commit_body(self.key, "v1")}"'}
        unchanged = self.request_http("GET", path, headers=condition)
        self.commit_body(self.key, "v2")
        changed = self.request_http("GET", path, headers=condition)
        for response, status in [(absent, 404), (unchanged, 304), (changed, 200)]:
            self.assertEqual(response.status, status)
            self.assertEqual(response.headers["Cache-Control"], "private, no-cache")

    def test_command_line_reads_earlier_writes_and_honors_conditions(self) -> None:
        run = self.cluster.try_command
        version = str(self.commit_body(self.key, "v1"))
        self.assertEqual(run("get", self.key).stdout, create_value(self.key, "v1"))
        value = create_value(self.key, "é'🍳").decode()
        self.assertEqual(run("put", self.key, value, "--if-version", version).returncode, 0)
        self.assertEqual(run("delete", self.key, "--if-version", version).returncode, 1)
        self.assert_body(self.key, "é'🍳")

    def test_rejected_import_changes_nothing(self) -> None:
        path = self.cluster.directory / "rows.jsonl"
        line = create_value(self.key, "v1") + b"\n"
        for content, exit_code, body in [(line + b"{", 2, None), (line, 0, "v1")]:
            path.write_bytes(content)
            result = self.cluster.try_command("import", str(path), "--key-prefix=product:")
            self.assertEqual(result.returncode, exit_code, result.stderr)
            self.assert_body(self.key, body)


class StoreChecks(CommonChecks):
    def test_any_bytes_up_to_the_limits_are_stored_unchanged(self) -> None:
        key = bytes(range(256)) * 4
        for value in [b"", key * (MAX_VALUE_BYTES // len(key))]:
            headers = {"Fencecache-Permit": self.request_http("POST", "/v1/permits").body.decode()}
            self.assertEqual(self.request_http("PUT", format_path(key), value, headers).status, 204)
            self.assertEqual(self.open_resp(COMMIT_MODE_GATEWAY).execute_command("GET", key), value)


class PostgresChecks(CommonChecks):
    postgres: Postgres

    def test_every_kind_of_statement_is_visible_within_the_bound(self) -> None:
        keys = [self.create_key() for _ in range(4)]
        merged, moved, target, copied = (key.partition(":")[2] for key in keys)
        for key in keys[:2]:
            self.commit_body(key, "v1")
        changes = (
            f"MERGE INTO product USING (SELECT 1) s ON id = {merged}"
            " WHEN MATCHED THEN UPDATE SET body = 'v2';"
            f" UPDATE product SET id = {target} WHERE id = {moved};"
            f" COPY product FROM STDIN;\n{copied}\tv3\n\\.\n"
        )
        bodies_by_sql: dict[str, list[str | None]] = {
            changes: ["v2", None, "v1", "v3"],
            "TRUNCATE product": [None] * 4,
        }
        for sql, bodies in bodies_by_sql.items():
            self.resp.execute_command("MGET", *keys)
            self.postgres.run_sql("primary", sql, "shop")
            time.sleep(STALENESS_BOUND_S)
            expected = [body and create_value(key, body) for key, body in zip(keys, bodies)]
            self.assertEqual(self.resp.execute_command("MGET", *keys), expected)

    def test_reads_return_what_user_triggers_committed(self) -> None:
        other = self.open_resp(COMMIT_MODE_GATEWAY)
        for command, expected in [
            (["DB.PUT", "document:1", "draft"], b"published"),
            (["DB.PUT", "document:1", "edited"], b"edited"),
            (["DB.DELETE", "document:1"], b"deleted"),
        ]:
            version = self.resp.execute_write(*command)
            for client in (self.resp, other):
                reply = client.execute_command("DB.GET", "document:1")
                self.assertEqual(reply[:2], [expected, version])

    def test_key_in_another_form_is_absent_and_cannot_be_written(self) -> None:
        self.commit_body(self.key, "v1")
        for key in [self.key.replace(":", ":0"), self.key + " OR true", self.key + "\0"]:
            self.assertIsNone(self.resp.execute_command("GET", key))
            self.assert_resp_error(self.resp.execute_write("DB.DELETE", key), "^REJECTED")
        self.assert_body(self.key, "v1")

    def test_key_of_no_installed_table_is_an_error_and_not_absent(self) -> None:
        self.assert_resp_error(self.resp.execute_command("GET", "seller:1"), "^REJECTED.*product:")
        self.assert_http_error(self.request_http("GET", format_path("seller:1")), 400, "product:")


def check_interfaces(directory: Path) -> bool:
    passed = True
    for name, checks in [("store", StoreChecks), ("postgres", PostgresChecks)]:
        (directory / name).mkdir()
        with ExitStack() as stack:
            checks.cluster = Cluster(directory / name, SETTINGS)
            options = []
            if checks is PostgresChecks:
                PostgresChecks.postgres = Postgres()
                stack.callback(PostgresChecks.postgres.stop_servers)
                options = PostgresChecks.postgres.start_servers(checks.cluster)
            stack.callback(checks.cluster.stop_processes)
            checks.cluster.start_nodes("--caches=2", *options)
            suite = unittest.defaultTestLoader.loadTestsFromTestCase(checks)
            passed &= unittest.TextTestRunner().run(suite).wasSuccessful()
    return passed
