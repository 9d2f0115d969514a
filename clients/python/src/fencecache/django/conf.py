"""The setting FENCECACHE."""

from dataclasses import dataclass, field, fields
from functools import cache
from typing import Any

from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
from django.core.signals import setting_changed

from ..client import Client


@dataclass(frozen=True)
class Settings:
    url: str | None
    credential_file: str | None = None
    options: dict[str, Any] = field(default_factory=dict)
    database: str = "default"
    max_fallback_reads: int = 0
    cookie_prefix: str = "fencecache"


@cache
def get_settings() -> Settings:
    values = getattr(settings, "FENCECACHE", {})
    names = [setting.name.upper() for setting in fields(Settings)]
    for name in values:
        if name not in names:
            raise ImproperlyConfigured(f"FENCECACHE has the unknown key {name!r}; expected one of {names}")
    if "URL" not in values:
        raise ImproperlyConfigured('FENCECACHE["URL"] must be a gateway\'s URL, or None to read the database')
    return Settings(**{name.lower(): value for name, value in values.items()})


@cache
def get_shared_client() -> Client:
    configured = get_settings()
    if configured.url is None:
        raise ImproperlyConfigured('FENCECACHE["URL"] is None, so only declared views can be read')
    return Client.from_url(configured.url, configured.credential_file, **configured.options)


def reset_settings(setting: str, **_: Any) -> None:
    if setting == "FENCECACHE":
        get_settings.cache_clear()
        get_shared_client.cache_clear()


setting_changed.connect(reset_settings)
