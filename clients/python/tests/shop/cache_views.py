from fencecache.django import NOW, ListView, PagedView, View

from . import generated_views, models  # noqa: F401


class SellerCard(View):
    model = models.Seller
    fields = ["name"]


class ProductPage(View):
    name = "product_page"
    model = models.Product
    reference = {"seller": SellerCard}
    embed = ["images"]


class ProductBySlug(View):
    model = models.Product
    key = ["slug"]
    where = {"is_active": True}


class SellerProducts(ListView):
    model = models.Product
    key = ["seller"]
    order_by = ["-price"]
    limit = 3


class Menu(ListView):
    model = models.Category
    order_by = ["name"]


class CategoryListing(PagedView):
    model = models.Placement
    key = ["category"]
    where = {"product__is_active": True, "product__price__gt": 0, "product__published_at__lte": NOW}
    order_by = ["product__price"]
    reference = {"product": ProductPage}
    page_size = 4


class SampleRow(View):
    model = models.Sample
    key = ["name", "time_key"]
