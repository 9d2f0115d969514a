# How the Spring starter fills a JPA entity

The template must return what `EntityManager.find` does, or refuse. It used to adapt Jackson's bean deserializer, and refuse eight annotations. Each of Jackson's annotations and each other mapping of Hibernate could then change a value unnoticed.

## Decision

An entity has its own deserializer, with three sources of knowledge:

| Source | Decides |
|---|---|
| `JpaAnnotations` | Which mapping annotations are allowed. One that a later Hibernate adds is refused. |
| `ColumnDecoders`, `TimeColumnParsers` | Which field types are allowed, and each one's value |
| `HibernateEntity` | Column names, converters, subclasses and settings, from the running Hibernate |

`tests/test_spring_entities.py` compares the result with Hibernate 6.6 and 7.4. It names each class that must be filled, so a refusal does not pass it.

## Options that failed

- **Only records.** That breaks every application that reads a plain entity.
- **Only Hibernate's metamodel.** An application that only reads can have the entities without a persistence unit. There the starter assumes Spring Boot's names, and refuses a value in which two columns match one field.
- **Hibernate's own loader over a synthetic `ResultSet`.** Not tried: a value has no column types, and a restriction is SQL that only the database can evaluate.

## Cost

Decoding an entity of six fields from eight columns takes 4.8 µs instead of 3.7 µs, because the columns are buffered. That is the best of eight loops of 100,000 values, on a loaded machine. Records are decoded as before.

## Column types

A value has no column types, so a timestamp looks like text, and JSON's `null` like SQL's `NULL`.

| Option | Result |
|---|---|
| Refuse text that looks like a time | It refuses real text too, and any text can be a JSON string. |
| Put the types into each value | It changes the values of every client. |
| Read an ambiguous value from the database | Each row with a `NULL` would miss the cache. |
| Query all entities at the start | It delays applications that read no entity, and needs a second path for a database that is down then. |
| Query a table at the first read of its entity | Tried and removed. With an exhausted pool, hits waited 30 s and failed. With Hibernate's multi-tenancy, every read without a tenant failed. |
| Refuse a null `JsonNode` whose column allows both kinds of null | Tried and removed. Each row with SQL's `NULL`, the usual case, failed. |

A hit must not need a database connection, so these differences remain. The test has them as expected failures.
