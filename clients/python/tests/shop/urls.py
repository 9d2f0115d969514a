from django.db import connection, transaction
from django.http import HttpRequest, HttpResponse, StreamingHttpResponse
from django.urls import path

from fencecache.django import get_client, open_scope

from .cache_views import ProductPage
from .models import Product


def get_title(_: HttpRequest, pk: int) -> HttpResponse:
    return HttpResponse(ProductPage.get(pk=pk).title)


def rename_product(_: HttpRequest, pk: int, title: str) -> HttpResponse:
    Product.objects.filter(pk=pk).update(title=title)
    return HttpResponse()


def rename_and_read(request: HttpRequest, pk: int, title: str) -> HttpResponse:
    get_title(request, pk)
    with transaction.atomic():
        rename_product(request, pk, title)
        uncommitted_title = ProductPage.get(pk=pk).title
    return HttpResponse(f"{uncommitted_title} {ProductPage.get(pk=pk).title}")


def stream_title(_: HttpRequest, pk: int) -> StreamingHttpResponse:
    return StreamingHttpResponse(ProductPage.get(pk=each).title for each in [pk])


def get_title_in_nested_scope(request: HttpRequest, pk: int) -> HttpResponse:
    with open_scope():
        return get_title(request, pk)


def rename_with_held_session(request: HttpRequest, pk: int, title: str) -> HttpResponse:
    session = get_client()
    with transaction.atomic():
        rename_product(request, pk, title)
        session.get(f"product_page:{pk}")
    return HttpResponse(session.get_json(f"product_page:{pk}")["Display Title"])


def rename_undetected(request: HttpRequest, pk: int, title: str) -> HttpResponse:
    get_title(request, pk)
    connection.ensure_connection()
    connection.connection.execute('UPDATE shop_product SET "Display Title" = %s WHERE id = %s', [title, pk])
    return get_title(request, pk)


urlpatterns = [
    path("<int:pk>/stream", stream_title),
    path("<int:pk>/nested", get_title_in_nested_scope),
    path("<int:pk>/rename-with-held-session/<title>", rename_with_held_session),
    path("<int:pk>/rename-undetected/<title>", rename_undetected),
    path("<int:pk>", get_title),
    path("<int:pk>/rename/<title>", rename_product),
    path("<int:pk>/rename-and-read/<title>", rename_and_read),
]
