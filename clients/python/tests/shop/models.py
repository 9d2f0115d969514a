from typing import Any

from django.contrib.postgres.fields import ArrayField
from django.db import models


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


class Note(models.Model):
    """Installed as a table, for commits."""

    id = models.TextField(primary_key=True)
    text = models.TextField()
