"""The gateway's error codes as exceptions."""

import re

import redis


class FenceCacheError(Exception):
    """A call that failed. An absent row is not an error."""


class UnavailableError(FenceCacheError):
    """The gateway or the primary was unreachable, or freshness was not proven. Nothing changed."""


class OverloadedError(FenceCacheError):
    """The call was refused and changed nothing. Retry it after `retry_after_s`."""

    @property
    def retry_after_s(self) -> float:
        match = re.search(r"retry_after_ms=(\d+)", str(self))
        return int(match[1]) / 1000 if match else 0.1


class IndeterminateError(FenceCacheError):
    """The commit may have taken effect, or still may. Repeating it with `permit` is safe."""

    permit: str | None = None


class ConflictError(FenceCacheError):
    """A row does not have the required version. Nothing changed."""


class SupersededError(FenceCacheError):
    """A row has a later or concurrent edit. Nothing changed."""


class PermitExpiredError(FenceCacheError):
    """The permit is too old to tell whether it has committed. Read the rows from the primary."""


class HistoryChangedError(FenceCacheError):
    """The database has lost commits that the caller may have seen.

    If it has a `permit`, it ended a commit, which may have taken effect.
    """

    permit: str | None = None


class InvalidTokenError(FenceCacheError):
    """The session's token is malformed, forged or from another cluster."""


class RejectedError(FenceCacheError):
    """The request is invalid or exceeds a limit, or the credential does not permit it."""


_ERROR_TYPES: dict[str, type[FenceCacheError]] = {
    "BADTOKEN": InvalidTokenError,
    "CONFLICT": ConflictError,
    "EXPIRED": PermitExpiredError,
    "HISTORYCHANGED": HistoryChangedError,
    "INDETERMINATE": IndeterminateError,
    "OVERLOADED": OverloadedError,
    "SUPERSEDED": SupersededError,
    "UNAVAILABLE": UnavailableError,
}


def translate_error(error: Exception) -> FenceCacheError:
    message = str(error)
    # redis-py's AuthenticationError is a ConnectionError.
    if isinstance(error, (redis.ResponseError, redis.AuthenticationError)):
        return _ERROR_TYPES.get(message.partition(" ")[0], RejectedError)(message)
    return UnavailableError(f"the gateway did not answer: {message}")
