"""A Django application of the independent check, with the requests of its ClientDriver."""

import argparse
import base64
import json
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

import django
import fencecache
from django.conf import settings
from django.core.management import call_command
from django.core.servers.basehttp import get_internal_wsgi_application, run
from django.db import models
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


def read_products(view: Any, keys: list[str]) -> list[str]:
    """Returns each instance as the JSON of its table's row."""
    rows = {
        f"product:{product.id}": json.dumps({"id": product.id, "body": product.body}, separators=(",", ":")).encode()
        for product in view.get_many(key.removeprefix("product:") for key in keys)}
    return [encode_value(rows.get(key)) for key in keys]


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
            results = read_products(product_view, words[1:]) if product_view else read_keys(client, *words)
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


def configure_database(url: str | None) -> dict[str, object]:
    if url is None:
        return {"ENGINE": "django.db.backends.dummy"}
    server = urlsplit(url)
    return {"ENGINE": "django.db.backends.postgresql", "HOST": server.hostname, "PORT": server.port,
            "NAME": server.path[1:], "USER": server.username}


def declare_view() -> Any:
    """Call it after django.setup()."""
    from fencecache.django import View

    class Product(models.Model):  # type: ignore[misc]
        body = models.TextField(null=True)

        class Meta:
            app_label = "shop"
            db_table = "product"

    class ProductRow(View):
        model = Product

    return ProductRow


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("gateway_url", nargs="?", help="without it, print the views file and exit")
parser.add_argument("--port", type=int)
parser.add_argument("--database-url", help="with it, reads use a declared view")
parser.add_argument("--max-fallback-reads", type=int, default=0)
arguments = parser.parse_args()

urlpatterns = [path("<scope>", execute_request)]
settings.configure(
    ALLOWED_HOSTS=["127.0.0.1"], ROOT_URLCONF=__name__, INSTALLED_APPS=["fencecache.django"],
    FENCECACHE={"URL": arguments.gateway_url, "MAX_FALLBACK_READS": arguments.max_fallback_reads},
    DATABASES={"default": configure_database(arguments.database_url)},
    LOGGING={"version": 1, "disable_existing_loggers": False, "loggers": {"django.server": {"level": "CRITICAL"}}},
    MIDDLEWARE=[f"{__name__}.name_errors", "fencecache.django.OwnEditsMiddleware"])
django.setup()
product_view = declare_view() if arguments.database_url else None
if arguments.gateway_url:
    process_client = fencecache.Client.from_url(arguments.gateway_url)
    run("127.0.0.1", arguments.port, get_internal_wsgi_application(), threading=True)
else:
    call_command("fencecache", "views")
