from django.db import transaction
from django.http import HttpRequest, HttpResponse
from django.urls import path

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


urlpatterns = [
    path("<int:pk>", get_title),
    path("<int:pk>/rename/<title>", rename_product),
    path("<int:pk>/rename-and-read/<title>", rename_and_read),
]
