"""The one spelling of each key. Any other spelling reads as an absent row."""

from datetime import date, datetime, timezone
from enum import Enum
from uuid import UUID

KeyPart = bool | int | str | UUID | date | datetime | Enum


def format_key(name: str, *parts: KeyPart) -> str:
    """Returns the key of the table or view `name`. A page number is the last part."""
    texts = [format_part(part) for part in parts]
    if len(texts) > 1:
        texts = [text.replace("%", "%25").replace(":", "%3A") for text in texts]
    return f"{name}:{':'.join(texts)}"


def format_part(part: KeyPart) -> str:
    if isinstance(part, Enum):
        return format_part(part.value)
    if isinstance(part, bool):
        return "true" if part else "false"
    if isinstance(part, (int, str, UUID)):
        return str(part)
    if isinstance(part, datetime):
        if part.utcoffset() is None:
            raise ValueError(f"key part={part!r} must have a time zone")
        text = part.astimezone(timezone.utc).replace(tzinfo=None).isoformat(timespec="microseconds")
        return text.rstrip("0").rstrip(".") + "Z"
    if isinstance(part, date):
        return part.isoformat()
    raise TypeError(f"key part={part!r} must be a bool, int, str, UUID, date or datetime")
