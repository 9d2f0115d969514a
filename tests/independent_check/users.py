"""Users of the web applications whose requests overlap, who never write, or whose reads can use the fallback."""

import math
import time
from collections import deque
from dataclasses import dataclass, field

from .actors import COLD_KEYS, HOT_KEYS, Actor, BrowserActor, WorkerActor
from .applications import HOSTS, WEB_INTERFACES
from .cluster import Cluster
from .connections import ApplicationConnection, Connection
from .cookie_jar import CookieJar
from .postgres import Postgres
from .record import FALLBACK_INTERFACES, Call, Record

# The longest exceeds the staleness bound and the lifetime of a token's marker cookie.
RESPONSE_DELAY_WEIGHTS = {0: 60, 0.05: 20, 0.3: 15, 2: 4, 7: 1}
VISIT_DURATION_S = 12


@dataclass
class User:
    name: str
    cookies: CookieJar = field(default_factory=CookieJar)
    # When the latest POST began whose response has arrived.
    synced_at: float | None = None


class Browser:
    """The state that its tabs share. Every `visit_duration_s`, a new user starts without cookies."""

    def __init__(self, name: str, tab_count: int, visit_duration_s: float) -> None:
        self.name = name
        self.tab_count = tab_count
        self.visit_duration_s = visit_duration_s
        self.recent_keys = deque(HOT_KEYS, maxlen=6)
        self.users: dict[int, User] = {}

    def get_user(self) -> User:
        index = int(time.monotonic() / self.visit_duration_s)
        return self.users.setdefault(index, User(f"{self.name}/{index}"))


class TabActor(BrowserActor):
    """One tab of a browser. With several tabs, responses are delayed, so that they arrive out of order."""

    mean_delay_s = 0.08
    visit_duration_s = math.inf

    def __init__(
        self, name: str, record: Record, cluster: Cluster, interface: str, postgres: Postgres | None, browser: Browser
    ) -> None:
        super().__init__(name, record, cluster, [(interface, host) for host in HOSTS], postgres)
        self.browser = browser
        self.user = browser.get_user()
        self.recent_keys = browser.recent_keys
        if self.writer:
            self.writer.recent_keys = browser.recent_keys

    def run_step(self) -> None:
        user = self.browser.get_user()
        if user is not self.user:
            self.user, self.name = user, f"{self.base_name}+{self.call_count}"
        self.cookies, self.synced_at = user.cookies, user.synced_at
        super().run_step()

    def choose_keys(self, max_count: int) -> list[str]:
        """Mostly repeats cached keys, because a miss on an isolated host stops the tab."""
        if self.random.random() < 0.1:
            return super().choose_keys(max_count)
        return sorted(set(self.random.choices([*self.recent_keys, *HOT_KEYS], k=max_count)))

    def get_history_scope(self, connection: Connection) -> str:
        # Another tab may be the one that is told of a new history.
        return self.name if self.browser.tab_count == 1 else ""

    def deliver_response(self, connection: ApplicationConnection, call: Call) -> None:
        if self.browser.tab_count > 1:
            time.sleep(*self.random.choices(list(RESPONSE_DELAY_WEIGHTS), list(RESPONSE_DELAY_WEIGHTS.values())))
        super().deliver_response(connection, call)
        call.user, call.delivered_at = self.user.name, time.monotonic()
        if call.is_sync and not call.error:
            self.user.synced_at = max(call.start, self.user.synced_at or -math.inf)


class VisitorActor(TabActor):
    """Sends only GET requests."""

    write_share = 0
    visit_duration_s = VISIT_DURATION_S

    def create_call(self, connection: Connection) -> Call:
        return WorkerActor.create_call(self, connection)


class ReadingTabActor(TabActor):
    """Writes only to begin a session, so after 30 s only the tokens keep its reads from going backward."""

    write_share = 0
    sql_share = 0


class FallbackActor(TabActor):
    """Reads through Django's view class or Spring's template, which use the database while the cache is down."""

    write_share = 0.02

    def is_supported(self) -> bool:
        """The fallback reads whichever server it is configured with, so that must still be the primary."""
        assert self.writer
        primary_url = self.writer.postgres.format_primary_url()
        return all(host.database_url == primary_url for host in self.cluster.hosts.values())

    def get_history_scope(self, connection: Connection) -> str:
        # The fallback does not report lost commits.
        return ""

    def choose_read(self, connection: Connection, key_count: int) -> Call:
        if connection.interface == "django-fallback":
            keys = [key for key in self.choose_keys(key_count) if key.startswith("product:")]
        else:
            keys = self.create_read(self.choose_keys(key_count)).keys
        # The Spring application passes only a batch to the template's getAll.
        return Call(keys=sorted({*keys, self.random.choice(HOT_KEYS), self.random.choice(COLD_KEYS)}))


class FallbackVisitorActor(FallbackActor, VisitorActor):
    write_share = 0


def create_user_actors(record: Record, cluster: Cluster, postgres: Postgres | None) -> list[Actor]:
    kinds: list[tuple[type[TabActor], int, str]] = [
        (kind, tab_count, interface)
        for kind, tab_count in [(VisitorActor, 1), (VisitorActor, 3), (ReadingTabActor, 3), (TabActor, 2)]
        for interface in WEB_INTERFACES
    ]
    if postgres:
        kinds += [
            (kind, 2, interface) for kind in (FallbackActor, FallbackVisitorActor) for interface in FALLBACK_INTERFACES]
    actors: list[Actor] = []
    for kind, tab_count, interface in kinds:
        browser = Browser(f"{kind.__name__}-{interface}-{tab_count}", tab_count, kind.visit_duration_s)
        actors += [
            kind(f"{browser.name}-{index}", record, cluster, interface, postgres, browser)
            for index in range(tab_count)]
    return actors
