"""`manage.py fencecache`: prints, installs or checks the declared views, or uninstalls outdated ones."""

import json
import os
import re
import subprocess
import tempfile
from argparse import REMAINDER, ArgumentParser
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from django.core.exceptions import ImproperlyConfigured
from django.core.management.base import BaseCommand, CommandError
from django.db import connections

from ...conf import get_settings
from ...tenancy import require_installed_tables
from ...views import declared_views, describe_views, get_deployment_suffix, parse_deployment_suffix

# Options that libpq and the JDBC driver spell alike.
SHARED_OPTIONS = ["options", "sslmode", "sslrootcert", "sslcert", "sslkey"]
LIST_VIEWS = """
    SELECT left(key_prefix, -1) FROM fencecache.cached_table t
     WHERE definition::json ->> 'kind' = 'view' AND NOT EXISTS (
       SELECT FROM fencecache.source_table s
        WHERE s.key_prefix = t.key_prefix AND s.schema_name <> ALL (current_schemas(false)) AND s.schema_name NOT IN (
          SELECT nspname FROM unnest(%s::text[]) name, pg_class c JOIN pg_namespace n ON n.oid = relnamespace
           WHERE c.oid = to_regclass(name)))"""


class Command(BaseCommand):  # type: ignore[misc]
    help = "Print, install or check the declared views. `prune` uninstalls those of other releases."

    def add_arguments(self, parser: ArgumentParser) -> None:
        parser.add_argument("--program", default="fencecache", help="The path of the command `fencecache`.")
        parser.add_argument("action", choices=["views", "install", "check", "prune"])
        parser.add_argument("options", nargs=REMAINDER, help="Further options of that command, such as --failover.")

    def handle(self, *_: Any, action: str, program: str, options: list[str], **__: Any) -> None:
        if not declared_views:
            raise CommandError("no view is declared; declare them in an installed application's cache_views.py")
        views = describe_views()
        if action == "views":
            self.stdout.write(json.dumps({"views": views}, indent=2))
            return
        if action == "install":
            with tempfile.TemporaryDirectory() as directory:
                views_file = Path(directory, "views.json")
                views_file.write_text(json.dumps({"views": views}))
                run_program(program, "install", ["--views", str(views_file), *options])
        if action == "install" and "--dry-run" in options:
            return
        installed_names = list_installed_views()
        other_names = sorted(installed_names - views.keys())
        declared_names = [name for name in other_names if name.partition("@")[0] in declared_views]
        outdated_names = [name for name in declared_names if parse_deployment_suffix(name) == get_deployment_suffix()]
        for name in other_names:
            if name in outdated_names:
                self.stderr.write(f"view={name} is another release's; `prune` uninstalls it")
            elif name in declared_names:
                self.stderr.write(
                    f"view={name} can belong to a deployment with another search_path; "
                    f"if none reads it, `prune --view {name}` uninstalls it")
            elif "@" in name:
                self.stderr.write(f"view={name} has no class in this project; `prune --view {name}` uninstalls it")
        if missing_names := sorted(views.keys() - installed_names):
            raise CommandError(f"views={missing_names} are not installed; run `manage.py fencecache install`")
        check_installed_tables()
        if action == "check":
            run_program(program, "check", options)
        elif action == "prune" and (outdated_names or set(options) - {"--dry-run"}):
            run_program(program, "uninstall", [*(f"--view={name}" for name in outdated_names), *options])


def check_installed_tables() -> None:
    connection = connections[get_settings().database]
    for view in declared_views.values():
        try:
            require_installed_tables(connection, view.get_installed_name(), view.get_selection().table_names)
        except ImproperlyConfigured as error:
            raise CommandError(f'{error}; set that path in the database\'s OPTIONS["options"]') from error


def list_installed_views() -> set[str]:
    """Leaves out the views of other schemas, which other deployments of this project can own."""
    with connections[get_settings().database].cursor() as cursor:
        cursor.execute("SELECT to_regclass('fencecache.cached_table')")
        if cursor.fetchone()[0] is None:
            return set()
        cursor.execute(
            LIST_VIEWS, [[name for view in declared_views.values() for name in view.get_selection().table_names]])
        return {name for name, in cursor.fetchall()}


def run_program(program: str, action: str, options: list[str]) -> None:
    connection = connections[get_settings().database]
    # The driver has resolved the environment, a service file and a password file.
    connection.ensure_connection()
    server = connection.connection.info
    environment = os.environ | ({"PGPASSWORD": server.password} if server.password else {})
    command = [program, "postgres", action, "--url", format_jdbc_url(server, connection.settings_dict["OPTIONS"])]
    try:
        status = subprocess.run([*command, *options], env=environment, check=False).returncode
    except FileNotFoundError as error:
        raise CommandError(
            f"program={program} was not found; add it to PATH, or pass --program before the action") from error
    if status != 0:
        raise CommandError(f"`fencecache postgres {action}` exited with status={status}", returncode=status)


def format_jdbc_url(server: Any, options: dict[str, Any]) -> str:
    # JDBC has no Unix sockets.
    host = "localhost" if server.host.startswith(("/", "@")) else server.host
    parameters = {"user": server.user} | {name: options.get(name) for name in SHARED_OPTIONS}
    if role := options.get("assume_role"):
        escaped_role = re.sub(r"[\s\\]", r"\\\g<0>", role)
        parameters["options"] = f"{parameters['options'] or ''} -c role={escaped_role}"
    query = urlencode({name: value for name, value in parameters.items() if value})
    address = f"[{host}]" if ":" in host else host
    return f"jdbc:postgresql://{address}:{server.port}/{quote(server.dbname, safe='')}?{query}"
