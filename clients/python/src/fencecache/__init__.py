"""A client of a fencecache gateway."""

from .client import Client, Row, Session
from .errors import (
    ConflictError,
    FenceCacheError,
    HistoryChangedError,
    IndeterminateError,
    InvalidTokenError,
    OverloadedError,
    PermitExpiredError,
    RejectedError,
    SupersededError,
    UnavailableError,
)
from .keys import format_key
from .writes import Delete, Put

__all__ = [
    "Client",
    "ConflictError",
    "Delete",
    "FenceCacheError",
    "HistoryChangedError",
    "IndeterminateError",
    "InvalidTokenError",
    "OverloadedError",
    "PermitExpiredError",
    "Put",
    "RejectedError",
    "Row",
    "Session",
    "SupersededError",
    "UnavailableError",
    "format_key",
]
