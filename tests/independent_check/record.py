"""The record of a run. Every time is in seconds on the recorder's monotonic clock."""

import json
import math
from dataclasses import dataclass, field
from pathlib import Path

STALENESS_BOUND_S = 5.0
UNCACHED_PREFIX = "stock:"
# Errors that promise that the attempt changed nothing.
REFUSALS = {"OVERLOADED", "UNAVAILABLE", "CONFLICT", "SUPERSEDED", "EXPIRED", "HISTORYCHANGED", "ROLLED_BACK"}
# These call a gateway through the Python and Node packages, which resend a commit under its permit.
PACKAGE_INTERFACES = ("django", "express", "django-fallback")
# These applications read the database while the cache is unavailable.
FALLBACK_INTERFACES = ("django-fallback", "spring-fallback")


@dataclass(frozen=True)
class Write:
    """A put of a body that no other write has, or a delete if `body` is None."""

    key: str
    body: str | None
    expected_version: int | None = None


@dataclass(frozen=True)
class Answer:
    key: str
    body: str | None
    version: int | None = None
    age_s: float | None = None
    # The view or trigger-maintained row that showed the row `key`, and its own version.
    derived_key: str = ""
    derived_version: int | None = None
    # For a row that a listing's page omits: the row is absent, or its body is outside this closed range.
    excluded_range: tuple[str, str] | None = None
    # For a count: how many of the rows that `derived_key` covers exist.
    row_count: int | None = None

    def admits_body(self, body: str | None) -> bool:
        if self.excluded_range is None or body is None:
            return body == self.body
        return not self.excluded_range[0] <= body <= self.excluded_range[1]


@dataclass(eq=False)
class Call:
    """A read of `keys`, one attempt to commit `writes`, or a DB.SYNC."""

    keys: list[str] = field(default_factory=list)
    max_staleness_ms: int | None = None
    primary: bool = False
    writes: list[Write] = field(default_factory=list)
    transaction_id: str = ""
    permit: str | None = None
    # When the draw of `permit` began and ended.
    drawn_after: float | None = None
    drawn_by: float = math.inf
    # A release without permits recognizes a resend by an id that the caller chooses.
    request_id: str | None = None
    is_sync: bool = False

    interface: str = ""
    process: str = ""
    # An actor's calls are ordered by index, even if they are pipelined.
    actor: str = ""
    index: int = 0
    # A session that several actors use: the gateways', or a Java client's default one.
    shared_session: str | None = None
    # The user whose cookies the request carried, and when the browser had stored those of the response.
    user: str | None = None
    delivered_at: float = math.inf
    # The connection, Java session or chain of tokens that must be told of a new history.
    # A chain of tokens has its actor's name.
    history_scope: str = ""
    # When the gateway connection was opened.
    opened_at: float | None = None
    # When the session's last successful DB.SYNC began.
    synced_at: float | None = None
    start: float = 0.0
    end: float = 0.0

    answers: list[Answer] = field(default_factory=list)
    versions: list[int] = field(default_factory=list)
    error: str | None = None
    message: str = ""
    # A crash can undo this commit, but it cannot take effect after `end`.
    is_visible: bool = False

    def create_resend(self) -> "Call":
        return Call(
            writes=self.writes, transaction_id=self.transaction_id, permit=self.permit, request_id=self.request_id,
            drawn_after=self.drawn_after, drawn_by=self.drawn_by,
        )

    def is_refused(self) -> bool:
        """A package's copy can have committed before the resend that got EXPIRED or HISTORYCHANGED."""
        is_unknown = self.interface in PACKAGE_INTERFACES and self.error in ("EXPIRED", "HISTORYCHANGED")
        return self.error in REFUSALS and not is_unknown

    def has_unknown_connection(self) -> bool:
        """Returns whether a chain of tokens used a gateway connection that the record does not identify."""
        uses_gateway = self.interface in ("resp", "http", *PACKAGE_INTERFACES)
        return uses_gateway and self.history_scope == self.actor and self.opened_at is None

    def is_acknowledged(self) -> bool:
        return bool(self.writes) and self.error is None

    def get_staleness_bound(self, key: str) -> tuple[str, float]:
        """Returns the strictest promise that applies to reading `key`, and its bound in seconds."""
        if key.startswith(UNCACHED_PREFIX):
            return "uncached_prefix", 0.0
        if self.primary:
            return "no_lost_write", 0.0
        if self.max_staleness_ms is not None:
            return "max_staleness", self.max_staleness_ms / 1000
        return "bounded_staleness", STALENESS_BOUND_S


@dataclass(frozen=True)
class Interval:
    name: str
    start: float
    end: float


@dataclass(frozen=True)
class HistoryChange:
    """A promotion or restore, which took effect between `start` and `end`."""

    start: float
    end: float
    # A commit that was complete before this time is part of the new history.
    retained_before: float
    # A commit to the old history that began after this time is not.
    lost_after: float
    # A promotion also retains every commit that fencecache acknowledged.
    is_promotion: bool = False


@dataclass
class Record:
    calls: list[Call] = field(default_factory=list)
    phases: list[Interval] = field(default_factory=list)
    pauses: list[Interval] = field(default_factory=list)
    history_changes: list[HistoryChange] = field(default_factory=list)
    # A change to a PostgreSQL table gives its rows new versions without a write.
    versions_raised_at: float = math.inf
    # The versions of transactions that start after this time are never raised.
    versions_raised_until: float = math.inf
    # The time at which the last process of an earlier release was replaced.
    upgraded_at: float = -math.inf
    # The periods in which no node of the cluster ran.
    outages: list[Interval] = field(default_factory=list)

    def is_cache_expired(self, call: Call) -> bool:
        """Returns whether `call` ran so late in an outage that only the database can have answered it."""
        return any(outage.start + STALENESS_BOUND_S < call.start and call.end < outage.end for outage in self.outages)


@dataclass(frozen=True)
class Violation:
    promise: str
    call: Call
    detail: str


def save_record(record: Record, path: Path) -> None:
    path.write_text(json.dumps(record, default=vars))


def load_record(path: Path) -> Record:
    fields = json.loads(path.read_text())
    for call in fields["calls"]:
        call["writes"] = [Write(**write) for write in call["writes"]]
        call["answers"] = [Answer(**answer) for answer in call["answers"]]
    return Record(
        [Call(**call) for call in fields["calls"]],
        [Interval(**phase) for phase in fields["phases"]],
        [Interval(**pause) for pause in fields["pauses"]],
        [HistoryChange(**change) for change in fields["history_changes"]],
        fields["versions_raised_at"],
        fields["versions_raised_until"],
        fields["upgraded_at"],
        [Interval(**outage) for outage in fields["outages"]],
    )
