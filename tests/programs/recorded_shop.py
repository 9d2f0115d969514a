"""A Django application of the independent check, with the requests of its ClientDriver. Takes a URL and a port."""

import base64
import sys
from collections.abc import Callable

import django
import fencecache
from django.conf import settings
from django.core.servers.basehttp import get_internal_wsgi_application, run
from django.http import HttpRequest, HttpResponse
from django.urls import path

NONE = "-"


def encode_value(value: bytes | None) -> str:
    return NONE if value is None else base64.b64encode(value).decode()


def read_keys(client: fencecache.Client, option: str, *keys: str) -> list[str]:
    if len(keys) > 1:
        values = client.get_many(keys)
        return [encode_value(values.get(key)) for key in keys]
    row = client.get_row(
        keys[0], primary=option == "PRIMARY", max_staleness_ms=int(option) if option.isdigit() else None)
    return [f"{encode_value(row.value)} {row.version} {row.age_ms * 1_000_000}"]


def create_write(key: str, value: str, version: str) -> fencecache.Put | fencecache.Delete:
    if_version = None if version == NONE else int(version)
    return fencecache.Delete(key, if_version) if value == NONE else fencecache.Put(key, value, if_version)


def execute_request(request: HttpRequest, scope: str) -> HttpResponse:
    from fencecache.django import get_client  # It needs the settings.

    client = get_client() if scope == "user" else process_client
    verb, *words = (request.GET.get("request") or request.body.decode()).split(" ")
    results = ["OK"]
    try:
        if verb == "READ":
            results = read_keys(client, *words)
        elif verb == "COMMIT":
            results = list(map(str, client.commit(list(map(create_write, words[1::3], words[2::3], words[3::3])))))
    except fencecache.FenceCacheError as error:
        request.META["ERROR"] = " ".join(f"!{type(error).__name__} {error}".split())
        raise
    return HttpResponse("\t".join(results))


def name_errors(get_response: Callable[[HttpRequest], HttpResponse]) -> Callable[[HttpRequest], HttpResponse]:
    """Puts the error into the response that the package's middleware has made of it."""

    def handle_request(request: HttpRequest) -> HttpResponse:
        response = get_response(request)
        response.content = request.META.get("ERROR", response.content)
        response["Content-Length"] = len(response.content)
        return response

    return handle_request


urlpatterns = [path("<scope>", execute_request)]
process_client = fencecache.Client.from_url(sys.argv[1])
settings.configure(
    ALLOWED_HOSTS=["127.0.0.1"], ROOT_URLCONF=__name__, FENCECACHE={"URL": sys.argv[1]},
    DATABASES={"default": {"ENGINE": "django.db.backends.dummy"}},
    LOGGING={"version": 1, "disable_existing_loggers": False, "loggers": {"django.server": {"level": "CRITICAL"}}},
    MIDDLEWARE=[f"{__name__}.name_errors", "fencecache.django.OwnEditsMiddleware"])
django.setup()
run("127.0.0.1", int(sys.argv[2]), get_internal_wsgi_application(), threading=True)
