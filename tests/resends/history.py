"""The record of a run, and its check. Times are those of one monotonic clock."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

# None is a delete, or an absent row.
Value = str | None


@dataclass
class Edit:
    """Writes key. A transaction also writes two rows that no other edit writes, before and after key."""

    name: str
    library: str
    key: str
    is_delete: bool
    is_transaction: bool
    started_at: float
    # When the writer had its permit and first sent the write.
    sent_at: float = math.inf
    # When it was first known to have committed.
    confirmed_at: float = math.inf
    versions: set[int] = field(default_factory=set)
    is_superseded: bool = False
    # Whether each of a transaction's own rows existed after the run.
    own_rows: list[bool] = field(default_factory=list)

    def get_value(self) -> Value:
        return None if self.is_delete else self.name

    def list_own_keys(self) -> list[str]:
        return [f"item:{self.name}-first", f"item:{self.name}-last"] if self.is_transaction else []

    def precedes(self, other: "Edit") -> bool:
        return self.sent_at < other.started_at

    def may_have_committed(self) -> bool:
        return self.sent_at < math.inf and not self.is_superseded and not (self.own_rows and not any(self.own_rows))


@dataclass
class Read:
    """Reflects every commit from before started_at."""

    key: str
    started_at: float
    value: Value


def find_violations(edits: list[Edit], reads: list[Read]) -> dict[str, list[str]]:
    """Returns the evidence for each kind of violation that occurred."""
    violations: dict[str, list[str]] = defaultdict(list)
    edits_by_key: dict[str, list[Edit]] = defaultdict(list)
    for edit in edits:
        edits_by_key[edit.key].append(edit)
    for edit in edits:
        for kind in check_edit(edit, edits_by_key[edit.key]):
            violations[kind].append(f"{edit} among {edits_by_key[edit.key]}")
    for read in reads:
        if kind := check_read(read, edits_by_key[read.key]):
            violations[kind].append(f"{read} among {edits_by_key[read.key]}")
    return dict(violations)


def check_edit(edit: Edit, key_edits: list[Edit]) -> list[str]:
    others = [other for other in key_edits if other is not edit]
    conditions = {
        "partial_transaction": any(edit.own_rows) and not all(edit.own_rows),
        "lost_transaction": bool(edit.versions) and not all(edit.own_rows),
        "repeated_commit": len(edit.versions) > 1,
        "superseded_commit": edit.is_superseded and (bool(edit.versions) or any(edit.own_rows)),
        "superseded_without_later_edit": edit.is_superseded and not any(
            other.may_have_committed() and not other.precedes(edit) for other in others),
        "reverted_edit": any(
            edit.precedes(other) and max(edit.versions, default=0) > min(other.versions, default=math.inf)
            for other in others),
    }
    return [kind for kind, occurred in conditions.items() if occurred]


def check_read(read: Read, key_edits: list[Edit]) -> str:
    """Returns the kind of violation, or an empty string."""
    confirmed = [edit for edit in key_edits if edit.confirmed_at < read.started_at]
    if read.value is None and not confirmed:
        return ""
    sources = [edit for edit in key_edits if edit.get_value() == read.value and edit.may_have_committed()]
    if not sources:
        return "value_without_commit"
    return "reverted_edit" if all(any(source.precedes(edit) for edit in confirmed) for source in sources) else ""
