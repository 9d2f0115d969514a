"""Stores settings, rows and tokens with one release, and checks that a later release has them."""

import json
from contextlib import closing
from dataclasses import dataclass

from harness import wait_until

from .actors import ALL_KEYS, HTTP_ENDPOINTS, JAVA_ENDPOINTS, RESP_ENDPOINTS, Endpoint
from .cluster import Cluster
from .connections import Connection
from .record import Call, Write
from .values import list_derived_keys

ENDPOINTS = [JAVA_ENDPOINTS[0], RESP_ENDPOINTS[0], HTTP_ENDPOINTS[0]]
# No actor reads or writes these keys, or any key with this prefix.
ROW_KEYS = ["product:800", "product:801", "product:802"]
PUBLISHED_PREFIX = "product:90"


@dataclass(frozen=True)
class StoredState:
    published_settings: dict[str, object]
    # By row key, the token of the session that wrote the row.
    tokens: dict[str, str]
    # By row key and derived key.
    versions: dict[tuple[str, str], int]


def execute_until_success(connection: Connection, call: Call) -> Call:
    """Repeats `call` only while it is refused for load or availability."""

    def attempt_call() -> bool:
        call.error, call.answers, call.end = None, [], 0.0
        connection.execute_calls([call])
        if call.error not in (None, "OVERLOADED", "UNAVAILABLE"):
            raise RuntimeError(f"call={call} failed")
        return call.error is None

    wait_until(attempt_call, f"success of call={call}")
    return call


def write_row(cluster: Cluster, endpoint: Endpoint, key: str) -> str:
    """Writes `key` as its own body, and returns the session's token."""
    with closing(cluster.open_connection(*endpoint)) as connection:
        connection.token = ""
        permit = connection.draw_permit() if connection.has_permits else None
        execute_until_success(connection, Call(writes=[Write(key, key)], permit=permit))
        if not (token := connection.export_token()):
            raise RuntimeError(f"endpoint={endpoint} returned no token")
        return token


def read_versions(cluster: Cluster) -> dict[tuple[str, str], int]:
    keys = {*ALL_KEYS, *ROW_KEYS}
    if cluster.has_views():
        keys.update(derived_key for key in ALL_KEYS for derived_key in list_derived_keys(key))
    with closing(cluster.open_connection(*JAVA_ENDPOINTS[0])) as connection:
        answers = execute_until_success(connection, Call(keys=sorted(keys), primary=True)).answers
    return {(a.key, a.derived_key): version for a in answers if (version := a.version or a.derived_version)}


def publish_settings(cluster: Cluster, *added_prefixes: str) -> dict[str, object]:
    """Publishes the file. Its `published_version` rises unless the database has the same settings."""
    path = cluster.data_directory / "fencecache.json"
    if added_prefixes:
        config = json.loads(path.read_text())
        config["uncached_prefixes"] += added_prefixes
        path.write_text(json.dumps(config))
    cluster.run_command("config", "publish")
    config = json.loads(path.read_text())
    return {name: config[name] for name in ("published_version", "uncached_prefixes")}


def store_state(cluster: Cluster) -> StoredState:
    settings = publish_settings(cluster, PUBLISHED_PREFIX)
    tokens = {key: write_row(cluster, endpoint, key) for endpoint, key in zip(ENDPOINTS, ROW_KEYS, strict=True)}
    return StoredState(settings, tokens, read_versions(cluster))


def check_state(cluster: Cluster, state: StoredState) -> None:
    for endpoint in ENDPOINTS:
        for key, token in state.tokens.items():
            with closing(cluster.open_connection(*endpoint)) as connection:
                connection.import_token(token)
                (answer,) = execute_until_success(connection, Call(keys=[key])).answers
            if answer.body != key:
                raise RuntimeError(f"endpoint={endpoint} returned answer={answer}, expected body={key}")
    versions = read_versions(cluster)
    # A row that has been deleted since has no version.
    compared_keys = versions.keys() & state.versions.keys()
    for pair in compared_keys:
        if versions[pair] < state.versions[pair]:
            raise RuntimeError(f"keys={pair} fell from version={state.versions[pair]} to version={versions[pair]}")
    if (settings := publish_settings(cluster)) != state.published_settings:
        raise RuntimeError(f"settings={settings} are published, expected {state.published_settings}")
    print(f"retained: token_count={len(state.tokens)} version_count={len(compared_keys)} settings={settings}")
