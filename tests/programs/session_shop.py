"""The Django application of test_user_sessions.py. Takes a gateway's URL, a credential file, and two ports."""

import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import django
import fencecache
from django.conf import settings
from django.core.servers.basehttp import get_internal_wsgi_application, run
from django.db import connection, transaction
from django.http import HttpRequest, HttpResponse, HttpResponseRedirect, StreamingHttpResponse
from django.urls import path
from fencecache.django import get_client
from fencecache.django.reading import read_json


def read_count() -> int:
    return int(get_client().get_json("product:1")["edit_count"])


def read_with_fallback() -> int:
    """Reads as a view does."""
    return int(read_json(["product:1"], ["product"])[0]["edit_count"])


def read_in_transaction(sql: str = "UPDATE product SET edit_count = 0 WHERE false") -> int:
    with transaction.atomic():
        commit_edit(sql)
        return read_with_fallback()


def commit_edit(sql: str = "UPDATE product SET edit_count = edit_count + 1") -> str:
    with connection.cursor() as cursor:
        cursor.execute(sql)
    return "saved"


def read_or_get_placeholder() -> object:
    try:
        return read_count()
    except fencecache.FenceCacheError:
        return "placeholder"


def edit_and_export_token() -> str:
    read_count()
    commit_edit()
    return str(get_client().export_token())


ACTIONS: dict[str, Callable[[], object]] = {
    "read": read_count,
    "read-with-fallback": read_with_fallback,
    "read-in-transaction": read_in_transaction,
    "edit-and-read-in-transaction": lambda: read_in_transaction("UPDATE product SET edit_count = edit_count + 1"),
    "read-or-placeholder": read_or_get_placeholder,
    "edit": commit_edit,
    "edit-undetected": lambda: commit_edit("SELECT increment_count()"),
    "edit-and-export": edit_and_export_token,
    "nothing": lambda: "nothing",
}


def run_action(_: HttpRequest, style: str, name: str) -> HttpResponse:
    action = ACTIONS[name]
    if style == "streamed":
        return StreamingHttpResponse(str(each()) for each in [action])
    if style == "async":
        with ThreadPoolExecutor() as executor:
            return HttpResponse(str(executor.submit(action).result()))
    result = action()
    return HttpResponseRedirect("/plain/read", status=303) if style == "redirected" else HttpResponse(str(result))


urlpatterns = [path("<style>/<name>", run_action)]
gateway_url, credential_file, database_port, port = sys.argv[1:]
settings.configure(
    ALLOWED_HOSTS=["127.0.0.1"], ROOT_URLCONF=__name__,
    FENCECACHE={
        "URL": gateway_url, "CREDENTIAL_FILE": credential_file,
        "MAX_FALLBACK_READS": int(os.environ["MAX_FALLBACK_READS"])},
    DATABASES={"default": {
        "ENGINE": "django.db.backends.postgresql", "HOST": "127.0.0.1", "PORT": database_port, "NAME": "postgres",
        "USER": "postgres"}},
    MIDDLEWARE=["fencecache.django.OwnEditsMiddleware"])
django.setup()
run("127.0.0.1", int(port), get_internal_wsgi_application(), threading=True)
