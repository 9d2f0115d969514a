"""Compares the entities of the Spring starter with Hibernate's. The classes are in programs/entities."""

import contextlib
import json
import zipfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, Database, expect_failure
from test_spring import Browser, run_shop

# Row 2 has extreme values and a time that New York skips. Row 3 has only NULL. Row 4 has negative zeros.
SCHEMA_SQL = """
CREATE TYPE grade AS ENUM ('A', 'B', 'C');
CREATE TABLE seller (id bigint PRIMARY KEY, name text);
CREATE TABLE review (id bigint PRIMARY KEY, product_id bigint, stars int, score float8);
CREATE INDEX ON review (product_id);
CREATE TABLE product (
  id bigint PRIMARY KEY, seller_id bigint, title text, letter char(1), deleted boolean, quantity smallint,
  ordinal smallint, sizex int, price bigint, list_price bigint, face_value numeric(21), amount numeric(30, 2),
  ratio real, weight float8, code uuid, link text, locale text, currency text, made_in int, zone text, grade text,
  named_grade grade, warranty interval, tags text[], sizes int[], attributes jsonb, published_at timestamptz,
  sale_end timestamp, released_on date, opens_at time, imageurl text, user_name text, username text,
  "review avg" numeric, offsets float8[]);
INSERT INTO seller VALUES (1, 'Alice');
INSERT INTO review VALUES (1, 1, 5, 0.5), (2, 1, 3, '-0');
INSERT INTO product VALUES
  (1, 1, 'Lamp', 'a', true, 1, 2, 7, 2500, 2900, 3000, 19.90, 0.1, 0.1, gen_random_uuid(), 'https://example.com/a',
   'de_DE', 'EUR', 2020, 'Asia/Shanghai', 'B', 'C', '26 hours 1.5 seconds', '{a,b}', '{1,2}',
   '{"colorName": "red", "color_name": "rot", "weight": 1.10}', '2027-03-01 18:30:00.123456Z',
   '2027-03-01 18:30:00.123456', '2027-03-01', '09:30', 'a.png', 'Alice Li', 'alice', 4.50),
  (2, 1, '', 'é', false, 0, 0, -2147483648, 9007199254740993, -1, -1, 1234567890123456789012345678.10, 'NaN', '1e300',
   gen_random_uuid(), 'file:/a', 'en', 'JPY', 1, 'UTC', 'A', 'A', '-90 minutes', '{"",NULL}', '{}', '{}',
   '1969-12-31 23:59:59.5Z', '2027-03-14 02:30', '1900-01-01', '23:59:59.123456', '', '', 'bob', 0);
INSERT INTO product (id) VALUES (3);
INSERT INTO product (id, ratio, weight, offsets) VALUES (4, '-0', '-0', '{-0,0}')"""
EDGE_COLUMNS_SQL = """
ALTER TABLE product
  ADD padded_grade char(8) DEFAULT 'B', ADD json_null jsonb NOT NULL DEFAULT 'null', ADD sql_null jsonb,
  ADD json_string jsonb DEFAULT '"red"', ADD founded_at timestamptz DEFAULT '0001-01-01 00:00Z'"""
CALLBACK_MAPPING = """
<entity-mappings xmlns="https://jakarta.ee/xml/ns/persistence/orm" version="3.1">
  <entity class="entities.MappedCallback"><post-load method-name="clearTitle"/></entity>
</entity-mappings>"""
VIEWS = {
    "seller": {"table": "seller"},
    "page": {
        "table": "product", "reference": {"seller": {"view": "seller", "on": ["seller_id"]}},
        "embed": {"reviews": {"table": "review", "on": ["product_id"]}}}}

ZONE_DEPENDENT_TYPES = {
    "LocalTimes": "hibernate.jdbc.time_zone", "SqlTimes": "hibernate.jdbc.time_zone",
    "Calendars": "hibernate.jdbc.time_zone", "OffsetTimes": "default_storage", "ZonedTimes": "default_storage"}
SUPPORTED_TYPES = [
    "ScalarTypes", "OtherColumnTypes", "JsonObject", "Instants", "SqlDates", "ColumnNames", "JacksonAnnotations",
    "PropertyAccess", "WriteAnnotations", "CompositeKey", "Associations", "EdgeValues"]
REFUSED_TYPES = {
    "SoftDeleted": "annotations.SoftDelete", "Restricted": "annotations.SQLRestriction",
    "Filtered": "annotations.Filter", "Item": "another entity extends it", "Book": "it extends entity=",
    "Callback": "persistence.PostLoad", "Listener": "persistence.PostLoad", "MixedAccess": "annotation=Access",
    "NullableEmbedded": "an embedded type", "TwoTables": "persistence.SecondaryTable",
    "InheritedOverride": "persistence.AttributeOverride", "Computed": "annotations.Formula",
    "Transformed": "annotations.ColumnTransformer", "OffsetColumn": "annotations.TimeZone",
    "JsonText": "JSON of type=", "Bytes": "type=byte[]", "BooleanText": "does not fit its type",
    "LocalTimeOfInstant": "has an offset", "IgnoredAssociation": "lacks columns=[reviews]",
    "DeclaredJsonString": "columnDefinition=jsonb", "JulianDate": "Julian", "JulianInstant": "Julian",
    "InstantOfLocalTime": "could not be parsed", "SoftDeletedPage": "annotations.SoftDelete"}


@pytest.mark.parametrize("boot_version", [3, 4])
def test_entity_equals_that_of_hibernate_or_is_refused(
    directory: Path, database: Database, cluster: Cluster, boot_version: int
) -> None:
    with run_entity_shop(directory, database, cluster, boot_version) as browser:
        assert_equal(browser, [*SUPPORTED_TYPES, *ZONE_DEPENDENT_TYPES])
        assert_refused(browser, REFUSED_TYPES | ({"CodedEnum": "EnumeratedValue"} if boot_version == 4 else {}))


@pytest.mark.parametrize("boot_version", [3, 4])
def test_entity_follows_settings_of_hibernate_or_is_refused(
    directory: Path, database: Database, cluster: Cluster, boot_version: int
) -> None:
    options = [
        "--spring.jpa.properties.hibernate.session_factory.interceptor=entities.EntityShop$WriteInterceptor",
        "--spring.jpa.properties.hibernate.jdbc.time_zone=UTC",
        "--spring.jpa.properties.hibernate.timezone.default_storage=NORMALIZE",
        "--spring.jpa.hibernate.naming.physical-strategy=entities.EntityShop$ListPriceNamingStrategy"]
    with run_entity_shop(directory, database, cluster, boot_version, *options) as browser:
        assert_equal(browser, SUPPORTED_TYPES)
        assert_refused(browser, ZONE_DEPENDENT_TYPES)


def test_first_read_of_entity_needs_no_database_connection(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    with (
        run_entity_shop(directory, database, cluster, 3, "--spring.datasource.hikari.maximum-pool-size=1") as browser,
        browser.open_response("/title") as response,
    ):
        assert response.read() == b"Lamp"


@expect_failure("a value has no column types, so a timestamp or JSON string looks like text, and JSON's null like NULL")
@pytest.mark.parametrize("type_name", ["TimestampText", "JsonString", "NullableJsonNode"])
def test_ambiguous_value_equals_that_of_hibernate_or_is_refused(
    directory: Path, database: Database, cluster: Cluster, type_name: str
) -> None:
    with run_entity_shop(directory, database, cluster, boot_version=3) as browser:
        result = compare_entity(browser, type_name, 1)

    assert "refusal" in result or result["actual"] == result["expected"]


@expect_failure("the template sees only the interceptors of the session factory")
def test_entity_of_session_with_own_interceptor_equals_that_of_hibernate_or_is_refused(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    with (
        run_entity_shop(directory, database, cluster, boot_version=3) as browser,
        browser.open_response("/intercepted") as response,
    ):
        result = json.load(response)

    assert "refusal" in result or result["actual"] == result["expected"]


@pytest.mark.parametrize("boot_version, setting", [(3, "interceptor"), (4, "session_scoped_interceptor")])
def test_intercepted_entity_is_refused(
    directory: Path, database: Database, cluster: Cluster, boot_version: int, setting: str
) -> None:
    option = f"--spring.jpa.properties.hibernate.session_factory.{setting}=entities.EntityShop$TitleInterceptor"
    with run_entity_shop(directory, database, cluster, boot_version, option) as browser:
        assert_refused(browser, {"ScalarTypes": "TitleInterceptor can change it in onLoad"})


@pytest.mark.parametrize("boot_version", [3, 4])
def test_entity_with_load_hook_of_mapping_file_or_registry_is_refused(
    directory: Path, database: Database, cluster: Cluster, boot_version: int
) -> None:
    mapping_file = directory / "shop/BOOT-INF/lib/mapping.jar"
    mapping_file.parent.mkdir(parents=True)
    with zipfile.ZipFile(mapping_file, "w") as archive:
        archive.writestr("callbacks.xml", CALLBACK_MAPPING)
    option = "--spring.jpa.mapping-resources=callbacks.xml"
    with run_entity_shop(directory, database, cluster, boot_version, option) as browser:
        assert_refused(browser, {"MappedCallback": "post-load callback"})
        assert_equal(browser, ["Instants"])

        browser.opener.open(browser.shop_url + "/listener", data=b"").close()
        assert_refused(browser, {"ColumnNames": "on event=post-load"})


@contextlib.contextmanager
def run_entity_shop(
    directory: Path, database: Database, cluster: Cluster, boot_version: int, *options: str
) -> Iterator[Browser]:
    database.run_sql(SCHEMA_SQL)
    database.run_sql(EDGE_COLUMNS_SQL)
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", str(views_file))
    database.serve_table("product", cluster)
    sources = ["entities/SupportedEntities", "entities/RefusedEntities"]
    if boot_version == 4:
        sources.append("entities/Boot4Entities")
    with run_shop(
        "entities/EntityShop", directory, database, cluster, *options, boot_version=boot_version, extra_sources=sources
    ) as shop_url:
        yield Browser(shop_url)


def compare_entity(browser: Browser, type_name: str, row_id: int) -> Any:
    prefix = "page" if type_name == "Associations" else "product"
    with browser.open_response(f"/compare?type={type_name}&prefix={prefix}&id={row_id}") as response:
        return json.load(response)


def assert_equal(browser: Browser, type_names: list[str]) -> None:
    differences = []
    for type_name in type_names:
        for row_id in (1, 2, 3, 4):
            result = compare_entity(browser, type_name, row_id)
            if "refusal" in result:
                differences.append(f"{type_name} {row_id}: {result['refusal']}")
                continue
            differences += [
                f"{type_name} {row_id}: {name} is {result['actual'][name]}, expected {expected}"
                for name, expected in result["expected"].items() if result["actual"][name] != expected]
    assert not differences, "\n".join(differences)


def assert_refused(browser: Browser, reasons: dict[str, str]) -> None:
    for type_name, reason in reasons.items():
        assert reason in compare_entity(browser, type_name, 1).get("refusal", ""), type_name
