"""The callers that make the load. Each is sequential and runs on a thread of its own."""

import random
import subprocess
import threading
import time
from abc import ABC, abstractmethod
from collections import deque
from contextlib import suppress

from .applications import HOSTS, WEB_INTERFACES
from .cluster import BUSY_GATEWAY, DRIVERS, GATEWAYS, Cluster
from .connections import USER_PATH, ApplicationConnection, Connection, JavaConnection
from .cookie_jar import CookieJar
from .postgres import Postgres
from .record import PACKAGE_INTERFACES, UNCACHED_PREFIX, Call, Record, Write
from .values import OFFER_IDS, OFFERS_KEY, expand_body, list_derived_keys, list_listing_keys

HOT_KEYS = [f"product:{index}" for index in range(8)]
COLD_KEYS = [f"product:{index}" for index in range(8, 250)]
UNCACHED_KEYS = [f"{UNCACHED_PREFIX}{index}" for index in range(6)]
ALL_KEYS = HOT_KEYS + COLD_KEYS + UNCACHED_KEYS
UNWRITTEN_KEYS = [f"product:{index}" for index in range(500, 650)]

Endpoint = tuple[str, str]
JAVA_ENDPOINTS = [("java", driver) for driver in DRIVERS]
RESP_ENDPOINTS = [("resp", gateway) for gateway in GATEWAYS]
HTTP_ENDPOINTS = [("http", gateway) for gateway in GATEWAYS]
ALL_ENDPOINTS = JAVA_ENDPOINTS + RESP_ENDPOINTS + HTTP_ENDPOINTS
# The other gateway keeps the behavior of a client with few reads.
BUSY_ENDPOINTS = JAVA_ENDPOINTS + [("resp", BUSY_GATEWAY)]
HOST_ENDPOINTS = [(interface, host) for host in HOSTS for interface in ("resp", "http")]
WEB_ENDPOINTS = [(interface, host) for host in HOSTS for interface in WEB_INTERFACES]


class Actor(ABC):
    mean_delay_s = 0.06

    def __init__(self, name: str, record: Record) -> None:
        self.name = name
        self.record = record
        self.random = random.Random(random.random())
        self.call_count = 0
        self.transaction_count = 0
        self.recent_keys = deque(HOT_KEYS, maxlen=6)

    @abstractmethod
    def run_step(self) -> None: ...

    def run_steps(self, stopped: threading.Event) -> None:
        while not stopped.wait(self.random.expovariate(1 / self.mean_delay_s)):
            if self.is_supported():
                self.run_step()

    def is_supported(self) -> bool:
        """Returns whether the running release has the features that this actor uses."""
        return True

    def choose_keys(self, max_count: int) -> list[str]:
        """Often repeats a recent key, because only that tests the session promises."""
        groups = [list(self.recent_keys), HOT_KEYS, COLD_KEYS, UNCACHED_KEYS]
        chosen = self.random.choices(groups, [35, 20, 41, 4], k=max_count)
        keys = sorted({self.random.choice(group) for group in chosen})
        self.recent_keys.extend(keys)
        return keys

    def create_commit(self, max_write_count: int, versions: dict[str, int]) -> Call:
        self.transaction_count += 1
        call = Call(transaction_id=f"{self.name}.{self.transaction_count}")
        for key in self.choose_keys(max_write_count):
            body = None if self.random.random() < 0.15 else f"{call.transaction_id}/{key}"
            expected_version = versions.get(key) if self.random.random() < 0.25 else None
            call.writes.append(Write(key, body, expected_version))
        return call

    def record_call(self, call: Call) -> None:
        self.call_count += 1
        call.actor, call.index = self.name, self.call_count
        self.record.calls.append(call)


class ClientActor(Actor):
    """Keeps a connection to one of its endpoints until that fails."""

    write_share = 0.15
    pipeline_depths: tuple[int, ...] = (1, 1, 1, 1, 2, 6)

    def __init__(
        self, name: str, record: Record, cluster: Cluster, endpoints: list[Endpoint]
    ) -> None:
        super().__init__(name, record)
        self.cluster = cluster
        self.endpoints = endpoints
        self.connection: Connection | None = None
        self.versions: dict[str, int] = {}
        self.resendable_commits: list[Call] = []

    def run_step(self) -> None:
        try:
            connection = self.select_connection()
        except OSError:
            return
        depth = 1 if connection.interface == "java" else self.random.choice(self.pipeline_depths)
        self.execute_calls(connection, [self.create_call(connection) for _ in range(depth)])

    def select_connection(self) -> Connection:
        if self.connection is None or self.connection.is_closed():
            self.connection = self.open_connection()
        return self.connection

    def open_connection(self) -> Connection:
        return self.cluster.open_connection(*self.random.choice(self.endpoints))

    def get_history_scope(self, connection: Connection) -> str:
        return connection.name

    def create_call(self, connection: Connection) -> Call:
        key_count = self.random.choice([1, 1, 1, 4])
        if self.random.random() < self.write_share:
            max_write_count = 1 if connection.interface == "http" else key_count
            if self.resendable_commits and self.random.random() < 0.2:
                first_index = self.random.choice([-8, -8, -8, 0])
                first = self.random.choice(self.resendable_commits[first_index:])
                is_recent = time.monotonic() - first.start < self.cluster.max_resend_age_s
                is_supported = bool(first.permit) == connection.has_permits
                if is_recent and is_supported and (len(first.writes) == 1 or connection.interface != "http"):
                    return first.create_resend()
            call = self.create_commit(max_write_count, self.versions)
            is_conditional = len(call.writes) == 1 and call.writes[0].expected_version
            if (is_conditional or connection.interface == "java") and self.random.random() < 0.3:
                return call
            if connection.has_permits:
                self.draw_permit(connection, call)
            else:
                call.request_id = call.transaction_id
            if call.permit or call.request_id:
                self.resendable_commits.append(call)
                return call
        return self.choose_read(connection, key_count)

    @staticmethod
    def draw_permit(connection: Connection, call: Call) -> None:
        call.drawn_after = time.monotonic()
        with suppress(OSError):
            call.permit = connection.draw_permit()
        call.drawn_by = time.monotonic()

    def choose_read(self, connection: Connection, key_count: int) -> Call:
        # MGET takes neither options nor a token.
        is_resp = connection.interface == "resp"
        call = self.create_read(self.choose_keys(1 if is_resp and connection.token else key_count))
        if not (is_resp and len(call.keys) > 1) and self.random.random() < 0.15:
            call.max_staleness_ms = self.random.choice([None, 0, 50, 300, 1000, 3000])
            call.primary = call.max_staleness_ms is None
        return call

    def create_read(self, row_keys: list[str]) -> Call:
        """Reads half of the rows that have derived keys through one of those."""
        keys = set()
        for key in row_keys:
            is_derived = self.cluster.has_views() and self.random.random() < 0.5
            derived_keys = list_derived_keys(key) + (list_listing_keys(key) if self.cluster.has_listings else [])
            keys.add(self.random.choice(derived_keys or [key]) if is_derived else key)
        if self.cluster.has_listings and self.random.random() < 0.04:
            keys.pop()
            keys.add(OFFERS_KEY)
        return Call(keys=sorted(keys))

    def execute_calls(self, connection: Connection, calls: list[Call]) -> None:
        for call in calls:
            self.record_call(call)
            call.interface, call.process = connection.interface, connection.process
            call.shared_session, call.opened_at = connection.shared_session, connection.opened_at
            call.history_scope = self.get_history_scope(connection)
        connection.execute_calls(calls)
        for call in calls:
            self.versions.update(zip((write.key for write in call.writes), call.versions))
            self.versions.update((a.key, a.version) for a in call.answers if a.version is not None)


class CachedReadActor(ClientActor):
    """Sends nothing that needs the primary, so that it keeps reading up to the staleness bound."""

    mean_delay_s = 0.03

    def create_call(self, connection: Connection) -> Call:
        return self.create_read([self.random.choice(HOT_KEYS + COLD_KEYS[:24])])


class BackgroundLoadActor(ClientActor):
    """Reads enough that its client subscribes to the feed.

    Nobody writes its keys, so its calls are checked here and not recorded.
    """

    def run_step(self) -> None:
        call = Call(keys=UNWRITTEN_KEYS)
        with suppress(OSError):
            self.select_connection().execute_calls([call])
        if rows := [answer for answer in call.answers if answer.body is not None]:
            raise RuntimeError(f"answers={rows} have rows that were never written")


class DefaultSessionActor(ClientActor):
    def open_connection(self) -> Connection:
        connection = super().open_connection()
        assert isinstance(connection, JavaConnection)
        connection.use_default_session()
        return connection

    def get_history_scope(self, connection: Connection) -> str:
        # Another user of the session may be the one that is told of a new history.
        return ""


class ReconnectingActor(ClientActor):
    """Moves between gateways without a token."""

    def select_connection(self) -> Connection:
        if self.connection and self.random.random() < 0.4:
            self.connection.close()
        return super().select_connection()


class PoolActor(ClientActor):
    """Keeps a connection to each endpoint, and uses any of them for each call without a token."""

    write_share = 0.25
    mean_delay_s = 0.03

    def __init__(
        self, name: str, record: Record, cluster: Cluster, endpoints: list[Endpoint]
    ) -> None:
        super().__init__(name, record, cluster, endpoints)
        self.connections: dict[Endpoint, Connection] = {}

    def is_supported(self) -> bool:
        return self.cluster.has_shared_session()

    def select_connection(self) -> Connection:
        endpoint = self.random.choice(self.endpoints)
        if endpoint not in self.connections or self.connections[endpoint].is_closed():
            self.connections[endpoint] = self.cluster.open_connection(*endpoint)
        return self.connections[endpoint]


class TokenActor(PoolActor):
    """Passes its latest token with every call."""

    pipeline_depths = (1,)

    def __init__(
        self, name: str, record: Record, cluster: Cluster, endpoints: list[Endpoint]
    ) -> None:
        super().__init__(name, record, cluster, endpoints)
        self.token = ""
        self.base_name = name

    def is_supported(self) -> bool:
        return True

    def discard_token(self) -> None:
        """Continues as a new actor, to which nothing is promised about the earlier calls."""
        self.token = ""
        self.name = f"{self.base_name}+{self.call_count}"

    def select_connection(self) -> Connection:
        # Exporting as late as possible gives tokens made just after a history change.
        previous, self.connection = self.connection, None
        if previous:
            try:
                token = previous.export_token()
            except OSError:
                previous.close()
                token = None
            if token is None:
                self.discard_token()
            else:
                self.token = token
        connection = super().select_connection()
        endpoint = connection.interface, connection.process
        del self.connections[endpoint]
        connection.import_token(self.token)
        self.connection = self.connections[endpoint] = connection
        return connection

    def get_history_scope(self, connection: Connection) -> str:
        return self.name

    def execute_calls(self, connection: Connection, calls: list[Call]) -> None:
        super().execute_calls(connection, calls)
        (call,) = calls
        if call.error == "HISTORYCHANGED" and self.endpoints != JAVA_ENDPOINTS:
            # A gateway always refuses an earlier token, and each connection fails once by itself.
            self.connection = None
            self.discard_token()
        elif call.error and not call.answers and connection.interface != "java":
            self.connection = None


class IdleTokenActor(TokenActor):
    """Is often idle throughout a history change, and exports its token only afterwards."""

    mean_delay_s = 3.0


class SqlActor(Actor):
    """Writes in plain SQL, with slow transactions, rollbacks and asynchronous commits."""

    mean_delay_s = 0.1

    def __init__(self, name: str, record: Record, postgres: Postgres) -> None:
        super().__init__(name, record)
        self.postgres = postgres
        self.writes_in_bulk = True
        self.first_bulk_id = 1_000_000 * self.random.randrange(1, 2000)

    def run_step(self) -> None:
        call = self.create_commit(self.random.choice([1, 3]), {})
        # A crash can undo an asynchronous commit, unless a read has returned it.
        endings = [
            ("COMMIT", None),
            ("SELECT pg_sleep(0.7); COMMIT", None),
            ("ROLLBACK", "ROLLED_BACK"),
            ("SET LOCAL synchronous_commit = off; COMMIT", "INDETERMINATE"),
        ]
        ((ending, call.error),) = self.random.choices(endings, [70, 2, 8, 20])
        statements = [*self.list_bulk_statements(), *map(self.format_statement, call.writes)]
        sql = "; ".join(["BEGIN", *statements, ending])
        self.record_call(call)
        call.interface, call.start = "sql", time.monotonic()
        try:
            self.postgres.run_sql(self.postgres.primary, sql, "shop")
            call.is_visible = call.error == "INDETERMINATE"
        except subprocess.SubprocessError:
            call.error = "INDETERMINATE"
        call.end = time.monotonic()

    def list_bulk_statements(self) -> list[str]:
        """Writes `bulk_row_count` rows that nobody reads."""
        row_count = self.postgres.bulk_row_count
        sql = (
            f"INSERT INTO product SELECT {self.first_bulk_id} + generate_series(1, {row_count})"
            " ON CONFLICT (id) DO UPDATE SET body = random()"
        )
        return [sql] if row_count and self.writes_in_bulk else []

    @staticmethod
    def format_statement(write: Write) -> str:
        table, row_id = write.key.split(":")
        if write.body is None:
            return f"DELETE FROM {table} WHERE id = {row_id}"
        return (
            f"INSERT INTO {table} VALUES ({row_id}, '{expand_body(write.key, write.body)}')"
            " ON CONFLICT (id) DO UPDATE SET body = excluded.body"
        )


class SyncActor(ClientActor):
    """Writes in plain SQL, and reads the written rows after a DB.SYNC."""

    def __init__(
        self, name: str, record: Record, cluster: Cluster, endpoint: Endpoint, postgres: Postgres
    ) -> None:
        super().__init__(name, record, cluster, [endpoint])
        self.writer = SqlActor(f"{name}-writer", record, postgres)
        self.writer.writes_in_bulk = False

    def is_supported(self) -> bool:
        return not self.cluster.is_early_release

    def run_step(self) -> None:
        try:
            connection = self.select_connection()
        except OSError:
            return
        self.writer.run_step()
        read = self.create_read(list(self.writer.recent_keys)[-3:])
        for call in (Call(is_sync=True), read):
            if not connection.is_closed():
                self.execute_calls(connection, [call])


class DelayedEditActor(ClientActor):
    """Sends each edit about eight steps after the draw of its permit, while others edit the same rows."""

    mean_delay_s = 0.2
    pipeline_depths = (1,)

    def create_call(self, connection: Connection) -> Call:
        call = self.create_commit(1 if connection.interface == "http" else self.random.choice([1, 3]), {})
        self.draw_permit(connection, call)
        if call.permit:
            self.resendable_commits.append(call)
        if len(self.resendable_commits) < 8:
            return self.choose_read(connection, 1)
        return self.resendable_commits.pop(self.random.randrange(8))


class WorkerActor(ClientActor):
    """A worker of one host, which calls the Python or Node package outside any user's session."""

    pipeline_depths = (1,)

    def create_call(self, connection: Connection) -> Call:
        key_count = self.random.choice([1, 1, 1, 4])
        if self.random.random() < self.write_share:
            return self.create_commit(key_count, self.versions)
        call = self.choose_read(connection, key_count)
        # A batch takes no options.
        return call if len(call.keys) == 1 else Call(keys=call.keys)

    def get_history_scope(self, connection: Connection) -> str:
        # Any pooled connection may be the one that is told of a new history.
        return ""


class BrowserActor(PoolActor, WorkerActor):
    """A user whose cookies carry the session between the hosts of one web application."""

    pipeline_depths = (1,)
    write_share = 0.1
    sql_share = 0.1
    mean_delay_s = 0.05

    def __init__(
        self, name: str, record: Record, cluster: Cluster, endpoints: list[Endpoint], postgres: Postgres | None
    ) -> None:
        super().__init__(name, record, cluster, endpoints)
        self.base_name = name
        self.cookies = CookieJar()
        self.synced_at: float | None = None
        self.writer = postgres and SqlActor(f"{name}-writer", record, postgres)
        if self.writer:
            self.writer.writes_in_bulk = False
            self.writer.recent_keys = self.recent_keys

    def is_supported(self) -> bool:
        return True

    def get_history_scope(self, connection: Connection) -> str:
        return self.name

    def create_call(self, connection: Connection) -> Call:
        """A session begins with a POST, which also stands for one that has written in plain SQL."""
        if not self.cookies.format_header(USER_PATH, time.monotonic() + 1):
            return Call(is_sync=True)
        if self.writer and self.random.random() < self.sql_share:
            self.writer.run_step()
            return Call(is_sync=True)
        return super().create_call(connection)

    def execute_calls(self, connection: Connection, calls: list[Call]) -> None:
        assert isinstance(connection, ApplicationConnection)
        connection.cookies, connection.synced_at = self.cookies, self.synced_at
        super().execute_calls(connection, calls)
        self.deliver_response(connection, *calls)
        self.synced_at = connection.synced_at
        if calls[0].error == "HISTORYCHANGED" and connection.interface in PACKAGE_INTERFACES:
            self.name = f"{self.base_name}+{self.call_count}"

    def deliver_response(self, connection: ApplicationConnection, call: Call) -> None:
        self.cookies.store_cookies(connection.cookie_headers, time.monotonic())


class ReadingBrowserActor(BrowserActor):
    """Writes only to begin a session, so after 30 s only the token keeps its reads from going backward."""

    write_share = 0
    sql_share = 0


class CommittingBrowserActor(BrowserActor):
    """Writes only through the cache."""

    write_share = 0.3
    sql_share = 0


class DueTimeActor(Actor):
    """Schedules one offer at a time. Its start counts as a put, and its end as a delete."""

    # Covers the conversion between the wall clock and the monotonic one.
    CLOCK_MARGIN_S = 0.05

    def __init__(self, row_id: int, record: Record, postgres: Postgres) -> None:
        super().__init__(f"DueTimeActor-{row_id}", record)
        self.row_id = row_id
        self.postgres = postgres
        # By call, when the SQL that scheduled it began.
        self.scheduled_at: dict[Call, float] = {}

    def run_steps(self, stopped: threading.Event) -> None:
        super().run_steps(stopped)
        # A time falls due in whichever history has its row, so the outcome near a change is unknown.
        for call, scheduled_at in self.scheduled_at.items():
            if any(c.retained_before <= call.end and scheduled_at <= c.end for c in self.record.history_changes):
                call.error = "INDETERMINATE"

    def run_step(self) -> None:
        self.transaction_count += 1
        body = f"{self.name}.{self.transaction_count}"
        start = time.monotonic()
        clock_offset_s = time.time() - start
        starts_at = start + self.random.uniform(0, 7)
        ends_at = starts_at + self.random.uniform(1, 7)
        sql = (f"UPDATE offer SET body = '{body}', starts_at = to_timestamp({starts_at + clock_offset_s}),"
               f" ends_at = to_timestamp({ends_at + clock_offset_s}) WHERE id = {self.row_id}")
        error = None
        try:
            self.postgres.run_sql(self.postgres.primary, sql, "shop")
        except subprocess.SubprocessError:
            error = "INDETERMINATE"
        committed_by = time.monotonic()
        for name, due_at, value in (("start", starts_at, body), ("end", ends_at, None)):
            call = Call(
                writes=[Write(f"offer:{self.row_id}", value)], transaction_id=f"{body}.{name}", interface="sql",
                start=due_at - self.CLOCK_MARGIN_S, end=max(due_at, committed_by) + self.CLOCK_MARGIN_S, error=error)
            self.record_call(call)
            self.scheduled_at[call] = start
        time.sleep(max(0, call.end - time.monotonic()))


def list_endpoints(cluster: Cluster) -> list[Endpoint]:
    return ALL_ENDPOINTS + (HOST_ENDPOINTS + WEB_ENDPOINTS if cluster.has_applications else [])


def create_application_actors(record: Record, cluster: Cluster, postgres: Postgres | None) -> list[Actor]:
    kinds: list[tuple[type[ClientActor], list[Endpoint]]] = [
        *((ClientActor, [endpoint]) for endpoint in HOST_ENDPOINTS),
        *((CachedReadActor, [("resp", host)]) for host in HOSTS),
        *((ReconnectingActor, [("resp", host), ("http", host)]) for host in HOSTS),
        (BackgroundLoadActor, HOST_ENDPOINTS[:1]),
        (TokenActor, HOST_ENDPOINTS),
        (TokenActor, HOST_ENDPOINTS + JAVA_ENDPOINTS),
        *((WorkerActor, [endpoint]) for endpoint in zip(["django", "express"], HOSTS)),
        (DelayedEditActor, JAVA_ENDPOINTS),
        (DelayedEditActor, RESP_ENDPOINTS),
        (DelayedEditActor, [("http", process) for process in HOSTS + GATEWAYS]),
    ]
    actors: list[Actor] = [
        kind(f"{kind.__name__}-host-{index}", record, cluster, endpoints)
        for index, (kind, endpoints) in enumerate(kinds)
    ]
    actors += [
        kind(f"{kind.__name__}-{interface}", record, cluster, [(interface, host) for host in HOSTS], postgres)
        for kind in (BrowserActor, ReadingBrowserActor, CommittingBrowserActor)
        for interface in WEB_INTERFACES
    ]
    if postgres:
        actors.append(SyncActor("SyncActor-host", record, cluster, HOST_ENDPOINTS[0], postgres))
    return actors


def create_actors(record: Record, cluster: Cluster, postgres: Postgres | None) -> list[Actor]:
    kinds: list[tuple[type[ClientActor], list[Endpoint]]] = [
        *((ClientActor, [endpoint]) for endpoint in ALL_ENDPOINTS),
        *((CachedReadActor, [endpoint]) for endpoint in ALL_ENDPOINTS),
        *((BackgroundLoadActor, [endpoint]) for endpoint in BUSY_ENDPOINTS),
        *((DefaultSessionActor, [endpoint]) for endpoint in JAVA_ENDPOINTS * 2),
        (ReconnectingActor, RESP_ENDPOINTS),
        (ReconnectingActor, HTTP_ENDPOINTS),
        (TokenActor, JAVA_ENDPOINTS),
        (TokenActor, RESP_ENDPOINTS),
        (TokenActor, HTTP_ENDPOINTS),
        (TokenActor, ALL_ENDPOINTS),
        *[(IdleTokenActor, JAVA_ENDPOINTS), (IdleTokenActor, ALL_ENDPOINTS)] * 6,
        (PoolActor, RESP_ENDPOINTS),
        (PoolActor, RESP_ENDPOINTS + HTTP_ENDPOINTS),
    ]
    actors: list[Actor] = [
        kind(f"{kind.__name__}-{index}", record, cluster, endpoints)
        for index, (kind, endpoints) in enumerate(kinds)
    ]
    if postgres:
        actors += [SqlActor(f"SqlActor-{index}", record, postgres) for index in range(2)]
        actors += [
            SyncActor(f"SyncActor-{index}", record, cluster, endpoint, postgres)
            for index, endpoint in enumerate(BUSY_ENDPOINTS + HTTP_ENDPOINTS[1:2])
        ]
    if postgres and cluster.has_listings:
        actors += [DueTimeActor(row_id, record, postgres) for row_id in OFFER_IDS]
    if cluster.has_applications:
        actors += create_application_actors(record, cluster, postgres)
    return actors
