"""Writes through a gateway. Each takes a new permit, unless it repeats a write under the given one."""

import redis


def draw_permit(connection: redis.Redis) -> bytes:
    return bytes(connection.execute_command("DB.PERMIT"))


def put_value(connection: redis.Redis, key: str, value: str, permit: bytes | None = None) -> int:
    return int(connection.execute_command("DB.PUT", key, value, "PERMIT", permit or draw_permit(connection)))


def delete_row(connection: redis.Redis, key: str, permit: bytes | None = None) -> int:
    return int(connection.execute_command("DB.DELETE", key, "PERMIT", permit or draw_permit(connection)))
