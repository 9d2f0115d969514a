import json
from decimal import Decimal
from typing import Any

from django.contrib.postgres.fields import ArrayField
from django.db import connections, models
from django.db.models.signals import pre_migrate
from django.dispatch import receiver


class Seller(models.Model):
    name = models.TextField()
    password = models.TextField(default="secret")


class Product(models.Model):
    seller = models.ForeignKey(Seller, models.CASCADE, null=True)
    slug = models.SlugField(unique=True)
    title = models.CharField(max_length=100, db_column="Display Title")
    price = models.DecimalField(max_digits=30, decimal_places=2)
    is_active = models.BooleanField(default=True)
    published_at = models.DateTimeField(default="2020-01-01T00:00:00Z")


class Image(models.Model):
    product = models.ForeignKey(Product, models.CASCADE, related_name="images")
    file = models.FileField()
    rank = models.IntegerField()

    class Meta:
        ordering = ["-rank"]


class Category(models.Model):
    name = models.TextField()


class Placement(models.Model):
    category = models.ForeignKey(Category, models.CASCADE)
    product = models.ForeignKey(Product, models.CASCADE)


class TagsField(models.TextField):
    def from_db_value(self, value: str | None, *_: Any) -> list[str] | None:
        return None if value is None else value.split(",")


class Sample(models.Model):
    """A column of each supported type, and a key of several."""

    name = models.TextField()
    time_key = models.DateTimeField()
    address = models.GenericIPAddressField(null=True)
    big_integer = models.BigIntegerField(null=True)
    binary = models.BinaryField(null=True)
    boolean = models.BooleanField(null=True)
    date = models.DateField(null=True)
    decimal = models.DecimalField(max_digits=40, decimal_places=20, null=True)
    decimals = ArrayField(ArrayField(models.DecimalField(max_digits=5, decimal_places=2, null=True)), null=True)
    document = models.JSONField(null=True)
    duration = models.DurationField(null=True)
    floating_point = models.FloatField(null=True)
    tags = TagsField(null=True)
    time = models.TimeField(null=True)
    uuid = models.UUIDField(null=True)

    class Meta:
        unique_together = [("name", "time_key")]


@receiver(pre_migrate)
def create_extension(using: str, **_: Any) -> None:
    with connections[using].cursor() as cursor:
        cursor.execute("CREATE EXTENSION IF NOT EXISTS citext")


class CaseInsensitiveField(models.TextField):
    def db_type(self, connection: Any) -> str:
        return "citext"


class PaddedField(models.TextField):
    def db_type(self, connection: Any) -> str:
        return "char(6)"


class CentsField(models.IntegerField):
    """Stores an amount of whole units as cents."""

    def get_db_prep_value(self, value: Any, connection: Any, prepared: bool = False) -> Any:
        return None if value is None else int(value) * 100

    def from_db_value(self, value: int | None, *_: Any) -> int | None:
        return None if value is None else value // 100


class DecimalDecoder(json.JSONDecoder):
    def __init__(self) -> None:
        super().__init__(parse_float=Decimal)


class Shelf(models.Model):
    name = models.TextField()
    email = CaseInsensitiveField(unique=True)

    class Meta:
        ordering = ["-name"]


class ItemQuerySet(models.QuerySet):
    def select_flagged(self) -> Any:
        return self.filter(flag=True)


class ItemManager(models.Manager):
    def get_queryset(self) -> Any:
        return ItemQuerySet(self.model, using=self._db).alias(percent=models.F("score") * 25)


class Item(models.Model):
    """A column of each type that a key, `where` or `order_by` can have."""

    shelf = models.ForeignKey(Shelf, models.CASCADE, null=True, related_name="items")
    score = models.IntegerField(null=True, db_index=True)
    twice = models.GeneratedField(
        expression=models.F("score") * 2, output_field=models.IntegerField(), db_persist=True, db_index=True)
    amount = CentsField(null=True, db_index=True)
    ratio = models.FloatField(null=True)
    price = models.DecimalField(max_digits=8, decimal_places=2, null=True)
    label = models.CharField(max_length=20, null=True, db_index=True)
    code = PaddedField(null=True, db_index=True)
    email = CaseInsensitiveField(null=True, db_index=True)
    flag = models.BooleanField(null=True, db_index=True)
    day = models.DateField(null=True, db_index=True)
    time = models.DateTimeField(null=True, db_index=True)
    uuid = models.UUIDField(null=True, db_index=True)
    document = models.JSONField(null=True, decoder=DecimalDecoder)

    objects = ItemManager()


class Note(models.Model):
    """Installed as a table, for commits."""

    id = models.TextField(primary_key=True)
    text = models.TextField()
