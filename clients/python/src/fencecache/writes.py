"""The writes of a transaction. `if_version=0` requires that the row is absent."""

from dataclasses import dataclass

Argument = str | bytes | int
Command = list[Argument]


@dataclass(frozen=True)
class Put:
    key: str
    value: str | bytes
    if_version: int | None = None


@dataclass(frozen=True)
class Delete:
    key: str
    if_version: int | None = None


def list_arguments(write: Put | Delete) -> list[Argument]:
    arguments: list[Argument] = ["PUT", write.key, write.value] if isinstance(write, Put) else ["DELETE", write.key]
    return arguments if write.if_version is None else [*arguments, "IFVERSION", write.if_version]
