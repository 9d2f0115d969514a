"""Views declared on Django models, and each user's own edits."""

from .middleware import OwnEditsMiddleware
from .paths import NOW
from .scope import get_client, open_scope
from .selection import Embed
from .views import ListView, Page, PagedView, View

__all__ = ["NOW", "Embed", "ListView", "OwnEditsMiddleware", "Page", "PagedView", "View", "get_client", "open_scope"]
