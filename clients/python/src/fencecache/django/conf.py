"""The setting FENCECACHE."""

import sys
from dataclasses import dataclass, field, fields, replace
from functools import cache
from typing import Any

import redis
from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
from django.core.signals import setting_changed

from ..client import Client

# Each alias's NAME when the application was loaded.
initial_database_names: dict[str, Any] = {}


@dataclass(frozen=True)
class Settings:
    url: str | None
    test_url: str | None = None
    credential_file: str | None = None
    options: dict[str, Any] = field(default_factory=dict)
    database: str = "default"
    max_fallback_reads: int = 0
    cookie_prefix: str = "fencecache"
    cookie_mode: str = "all-readers"


def get_settings() -> Settings:
    """Returns the settings. In tests their `url` is TEST_URL, because URL leads to the real database."""
    configured, test_settings = parse_settings()
    return test_settings if is_testing(configured.database) else configured


@cache
def parse_settings() -> tuple[Settings, Settings]:
    """Returns the settings outside tests, and those in tests."""
    values = getattr(settings, "FENCECACHE", {})
    names = [setting.name.upper() for setting in fields(Settings)]
    for name in values:
        if name not in names:
            raise ImproperlyConfigured(f"FENCECACHE has the unknown key {name!r}; expected one of {names}")
    if "URL" not in values:
        raise ImproperlyConfigured('FENCECACHE["URL"] must be a gateway\'s URL, or None to read the database')
    configured = Settings(**{name.lower(): value for name, value in values.items()})
    return configured, replace(configured, url=configured.test_url)


def record_database_names() -> None:
    for alias, database in settings.DATABASES.items():
        initial_database_names.setdefault(alias, database.get("NAME", ""))


def is_testing(alias: str) -> bool:
    """Test runners call setup_test_environment() even if they create no database. `testserver` only creates one."""
    test_state = getattr(sys.modules.get("django.test.utils"), "_TestState", None)
    return hasattr(test_state, "saved_data") or (
        alias in initial_database_names and settings.DATABASES[alias].get("NAME", "") != initial_database_names[alias])


def get_shared_client() -> Client:
    url = get_settings().url
    if url is None:
        name = "TEST_URL" if is_testing(get_settings().database) else "URL"
        raise ImproperlyConfigured(f'FENCECACHE["{name}"] is None, so only declared views can be read')
    return create_client(url)


@cache
def create_client(url: str) -> Client:
    configured = get_settings()
    client = Client.from_url(url, configured.credential_file, **configured.options)
    if url != configured.test_url:
        for pool in {each.connection_pool for each in vars(client).values() if isinstance(each, redis.Redis)}:
            disable_in_tests(pool, configured.database)
    return client


def disable_in_tests(pool: Any, alias: str) -> None:
    """An application can keep a client from the import of its modules, which precedes the tests."""
    get_connection = pool.get_connection

    def get_checked_connection(*arguments: Any, **options: Any) -> Any:
        if is_testing(alias):
            raise ImproperlyConfigured(
                'a test uses a client of FENCECACHE["URL"], which leads to the real database; '
                "call get_client() for each use")
        return get_connection(*arguments, **options)

    pool.get_connection = get_checked_connection


def reset_settings(setting: str, **_: Any) -> None:
    if setting == "FENCECACHE":
        parse_settings.cache_clear()
        create_client.cache_clear()


setting_changed.connect(reset_settings)
