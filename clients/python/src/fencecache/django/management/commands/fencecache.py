"""`manage.py fencecache`: prints, installs or checks the declared views."""

import json
import os
import subprocess
import tempfile
from argparse import REMAINDER, ArgumentParser
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlencode

from django.core.management.base import BaseCommand, CommandError
from django.db import connections

from ...conf import get_settings
from ...views import declared_views

# Options that libpq and the JDBC driver spell alike.
SHARED_OPTIONS = ["options", "sslmode", "sslrootcert", "sslcert", "sslkey"]


class Command(BaseCommand):  # type: ignore[misc]
    help = "Print the declared views as a views file, install them, or run `fencecache postgres check`."

    def add_arguments(self, parser: ArgumentParser) -> None:
        parser.add_argument("--program", default="fencecache", help="The path of the command `fencecache`.")
        parser.add_argument("action", choices=["views", "install", "check"])
        parser.add_argument("options", nargs=REMAINDER, help="Further options of that command, such as --failover.")

    def handle(self, *_: Any, action: str, program: str, options: list[str], **__: Any) -> None:
        if not declared_views:
            raise CommandError("no view is declared; declare them in an installed application's cache_views.py")
        views = {"views": {name: view.describe_view() for name, view in declared_views.items()}}
        if action == "views":
            self.stdout.write(json.dumps(views, indent=2))
            return
        database = connections[get_settings().database].settings_dict
        environment = os.environ | ({"PGPASSWORD": database["PASSWORD"]} if database["PASSWORD"] else {})
        with tempfile.TemporaryDirectory() as directory:
            views_file = Path(directory, "views.json")
            views_file.write_text(json.dumps(views))
            command = [program, "postgres", action, "--url", format_jdbc_url(database)]
            if action == "install":
                command += ["--views", str(views_file)]
            try:
                status = subprocess.run([*command, *options], env=environment, check=False).returncode
            except FileNotFoundError as error:
                raise CommandError(
                    f"program={program} was not found; add it to PATH, or pass --program before `{action}`"
                ) from error
        if status != 0:
            raise CommandError(f"`fencecache postgres {action}` exited with status={status}", returncode=status)


def format_jdbc_url(database: dict[str, Any]) -> str:
    host = database["HOST"]
    # JDBC has no Unix sockets.
    if not host or host.startswith("/"):
        host = "localhost"
    parameters = {"user": database["USER"]} | {name: database["OPTIONS"].get(name) for name in SHARED_OPTIONS}
    query = urlencode({name: value for name, value in parameters.items() if value})
    address = f"[{host}]" if ":" in host else host
    return f"jdbc:postgresql://{address}:{database['PORT'] or 5432}/{quote(database['NAME'], safe='')}?{query}"
