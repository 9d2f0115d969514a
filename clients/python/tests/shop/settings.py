import os

SECRET_KEY = "test"
ALLOWED_HOSTS = ["testserver"]
ROOT_URLCONF = "shop.urls"
USE_TZ = True
TIME_ZONE = "Asia/Kolkata"
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "HOST": "127.0.0.1",
        "PORT": os.environ["PGPORT"],
        "NAME": "postgres",
        "USER": "postgres",
    }
}

INSTALLED_APPS = ["shop", "fencecache.django"]
MIDDLEWARE = ["fencecache.django.OwnEditsMiddleware"]
FENCECACHE = {"URL": os.environ.get("GATEWAY_URL"), "CREDENTIAL_FILE": os.environ.get("CREDENTIAL_FILE")}
