"""The rows of one model in a view: their definition, their decoding and the equivalent ORM query."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any

from django.core.exceptions import ImproperlyConfigured
from django.db.models import Prefetch, Q, QuerySet

from .columns import create_converter
from .key_columns import KeyColumn
from .ordering import create_ordering
from .paths import PathResolver, get_field, quote_table, split_lookup
from .tenancy import check_manager, check_router, list_compared_fields

if TYPE_CHECKING:
    from .views import View


@dataclass(frozen=True)
class Embed:
    """The rows of the reverse foreign key `relation`, cached inside their parent's value."""

    relation: str
    fields: Sequence[str] | None = None
    where: Mapping[str, Any] | None = None
    order_by: Sequence[str] | None = None
    reference: Mapping[str, "type[View]"] = field(default_factory=dict)


class Selection:
    """Validates a declaration, which is a view's class or an Embed."""

    def __init__(self, model: Any, declaration: Any, connection: Any, key: Sequence[str], is_list: bool) -> None:
        if model._meta.concrete_model._meta.parents or not model._meta.pk.column:
            raise ImproperlyConfigured(f"model={model._meta.label} must have one table and a one-column primary key")
        self.model = model
        self.key = list(key)
        self._alias = connection.alias
        self._filters = dict(declaration.where or {})
        self._ordering = list_ordering(model, declaration.order_by) if is_list else []
        self._references = [(find_foreign_key(model, name, view), view) for name, view in declaration.reference.items()]
        self._embeds = [
            EmbeddedSelection(model, embed if isinstance(embed, Embed) else Embed(embed), connection)
            for embed in getattr(declaration, "embed", ())
        ]
        paths = PathResolver(model, connection)
        resolved_key = [paths.resolve_path(path) for path in key]
        self.key_columns = [KeyColumn(path, each, connection) for path, (_, each) in zip(key, resolved_key)]
        self._fields = self._list_fields(declaration.fields, paths)
        self._decoders = [(each.column, create_converter(each, connection)) for each in self._fields]
        self._attribute_names = [each.attname for each in self._fields]
        self.definition: dict[str, Any] = {
            "table": quote_table(model, connection),
            "key": [column for column, _ in resolved_key],
            "columns": [each.column for each in self._fields],
        }
        optional_fields = {
            "where": paths.translate_filters(self._filters),
            "order_by": paths.translate_ordering(self._ordering),
            "join": paths.joins,
            "reference": {
                name_reference(foreign_key): {"view": view.get_installed_name(), "on": [foreign_key.column]}
                for foreign_key, view in self._references
            },
            "embed": {embed.accessor_name: embed.describe_embed() for embed in self._embeds},
        }
        self.definition |= {name: value for name, value in optional_fields.items() if value}
        parts = [*self._embeds, *(view.get_selection() for _, view in self._references)]
        self.table_names: list[str] = [
            *(source["table"] for source in [self.definition, *paths.joins.values()]),
            *(name for part in parts for name in part.table_names),
        ]
        self._named_fields = {column.model_field for column in self.key_columns}.union(
            *map(list_compared_fields, self.create_query({}).query.where.leaves()))

    def check_orm_context(self, is_reference: bool = False) -> None:
        """Raises if the routers or managers now select other rows than this selection has."""
        check_router(self.model, self._alias)
        # The ORM follows a foreign key with the base manager.
        manager = self.model._base_manager if is_reference else self.model._default_manager
        check_manager(manager, self._alias, self._named_fields)
        for _, view in self._references:
            view.get_selection().check_orm_context(is_reference=True)
        for embed in self._embeds:
            embed.check_orm_context()

    def _list_fields(self, names: Sequence[str] | None, paths: PathResolver) -> list[Any]:
        all_fields = list(self.model._meta.concrete_fields)
        if names is None:
            return all_fields
        for name in names:
            if "__" in name:
                raise ImproperlyConfigured(f"fields has {name!r}; use `reference` for another model's fields")
        selected = [
            self.model._meta.pk,
            *(paths.resolve_path(name)[1] for name in names),
            *(foreign_key for foreign_key, _ in self._references),
            *(column.model_field for column in self.key_columns),
        ]
        return [each for each in all_fields if each in selected]

    def decode_instance(self, row: dict[str, Any]) -> Any:
        values = [convert(row[column]) for column, convert in self._decoders]
        instance = self.model.from_db(self._alias, self._attribute_names, values)
        for foreign_key, view in self._references:
            target = row[name_reference(foreign_key)]
            foreign_key.set_cached_value(instance, target and view.get_selection().decode_instance(target))
        for embed in self._embeds:
            embed.attach_instances(instance, list(map(embed.decode_instance, row[embed.accessor_name])))
        return instance

    def load_instances(self, query: Iterable[Any]) -> list[Any]:
        """Returns the instances of a result of `create_query`, with embeds like those of `decode_instance`."""
        instances = list(query)
        for instance in instances:
            for foreign_key, view in self._references:
                view.get_selection().load_instances(filter(None, [foreign_key.get_cached_value(instance, None)]))
            for embed in self._embeds:
                embed.attach_instances(instance, embed.load_instances(getattr(instance, embed.accessor_name).all()))
        return instances

    def create_query(self, key_filters: Mapping[str, Any]) -> Any:
        """Returns the ORM's query for the same rows, order and relations."""
        # One call of filter() joins each relation once. A view's joins are inner, and Django's are if they must match.
        paths = [*self.key, *(split_lookup(lookup)[0] for lookup in self._filters), *self._ordering]
        joined = {path.removeprefix("-").rpartition("__")[0] for path in paths} - {""}
        conditions = Q(*((f"{path}__isnull", False) for path in joined), *self._filters.items(), *key_filters.items())
        prefetches = [
            *(Prefetch(key.name, view.get_selection().create_query({})) for key, view in self._references),
            *(Prefetch(embed.accessor_name, embed.create_query({})) for embed in self._embeds),
        ]
        query = QuerySet(self.model, using=self._alias).filter(conditions).order_by(*create_ordering(self._ordering))
        return query.only(*(each.name for each in self._fields)).prefetch_related(*prefetches)


class EmbeddedSelection(Selection):
    def __init__(self, parent: Any, embed: Embed, connection: Any) -> None:
        relations = {each.get_accessor_name(): each for each in parent._meta.related_objects if each.one_to_many}
        relation = relations.get(embed.relation)
        if relation is None or not relation.field.target_field.primary_key:
            raise ImproperlyConfigured(
                f"embed={embed.relation!r} must be a reverse foreign key to the primary key of "
                f"model={parent._meta.label}, one of {sorted(relations)}")
        self.accessor_name = embed.relation
        self._foreign_key = relation.field
        super().__init__(relation.related_model, embed, connection, [relation.field.name], is_list=True)
        self._declared_ordering = () if embed.order_by is None else tuple(create_ordering(self._ordering))
        if "join" in self.definition:
            raise ImproperlyConfigured(f"embed={embed.relation!r} can filter and sort only by its own fields")

    def describe_embed(self) -> dict[str, Any]:
        return {("on" if name == "key" else name): value for name, value in self.definition.items()}

    def attach_instances(self, parent: Any, instances: list[Any]) -> None:
        """Stores `instances` as prefetch_related does, for which Django has no public call."""
        for instance in instances:
            self._foreign_key.set_cached_value(instance, parent)
        manager = getattr(parent, self.accessor_name)
        manager._remove_prefetched_objects()
        # A query that is derived from this one, as by first() or filter(), keeps the declared conditions and order.
        query = manager.get_queryset()
        # filter() and order_by() would cost 0.3 ms for each parent. Django applies this filter only to a derived query.
        is_negated, conditions, lookups = query._deferred_filter or (False, (), {})
        query._deferred_filter = is_negated, (*conditions, Q(**self._filters)), lookups
        if self._declared_ordering:
            query._query.order_by = self._declared_ordering
        query._result_cache = instances
        query._prefetch_done = True
        parent.__dict__.setdefault("_prefetched_objects_cache", {})[self.accessor_name] = query


def list_ordering(model: Any, order_by: Sequence[str] | None) -> list[str]:
    if order_by is not None:
        return list(order_by)
    ordering = list(model._default_manager.all().query.order_by or model._meta.ordering)
    for path in ordering:
        name = path.removeprefix("-") if isinstance(path, str) else "?"
        if name == "?" or "__" in name or get_field(model, name).is_relation:
            raise ImproperlyConfigured(f"model={model._meta.label} is ordered by {path!r}, so set `order_by`")
    return ordering


def find_foreign_key(model: Any, name: str, view: "type[View]") -> Any:
    foreign_key = get_field(model, name)
    if not foreign_key.concrete or not (foreign_key.many_to_one or foreign_key.one_to_one):
        raise ImproperlyConfigured(f"reference={name!r} must be a foreign key of model={model._meta.label}")
    if view.is_list or [get_field(view.model, path) for path in view.key] != [foreign_key.target_field]:
        raise ImproperlyConfigured(f"reference={name!r} needs a View with the key {foreign_key.target_field}")
    return foreign_key


def name_reference(foreign_key: Any) -> str:
    return str(foreign_key.name if foreign_key.name != foreign_key.column else f"{foreign_key.name}_row")
