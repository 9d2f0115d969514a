"""Runs the scenario of GatewayClientsIT with redis-py. Usage: scenario.py PORT KEY"""

import sys

import redis

OVERLOAD_READ_COUNT = 250


def commit_value(client: redis.Redis, key: str, permit: str) -> int:
    return int(client.execute_command("DB.PUT", key, "edited", "PERMIT", permit))


def run_scenario(port: int, key: str) -> None:
    client = redis.Redis("127.0.0.1", port, decode_responses=True)
    permit = client.execute_command("DB.PERMIT")
    try:
        version = commit_value(client, key, permit)
    except redis.ConnectionError:
        version = commit_value(client, key, permit)
    value, absent_value = client.pipeline().get(key).get("absent").execute()
    pipeline = client.pipeline(transaction=False)
    for index in range(OVERLOAD_READ_COUNT):
        pipeline.execute_command("DB.GET", index, "PRIMARY")
    replies = pipeline.execute(raise_on_error=False)
    refusal = next(str(reply).split()[0] for reply in replies if isinstance(reply, redis.ResponseError))
    print(version, value, "null" if absent_value is None else absent_value, refusal, client.echo("open"))


if __name__ == "__main__":
    run_scenario(int(sys.argv[1]), sys.argv[2])
