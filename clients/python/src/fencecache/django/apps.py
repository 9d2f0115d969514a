from django.apps import AppConfig
from django.core import checks
from django.utils.module_loading import autodiscover_modules

from .conf import record_database_names
from .views import check_views


class FenceCacheConfig(AppConfig):  # type: ignore[misc]
    name = "fencecache.django"
    label = "fencecache"

    def ready(self) -> None:
        record_database_names()
        autodiscover_modules("cache_views")
        checks.register(check_views)
