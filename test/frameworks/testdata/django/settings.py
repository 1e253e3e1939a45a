import os

SECRET_KEY = "only for this test"
ALLOWED_HOSTS = ["testserver"]
ROOT_URLCONF = "urls"
STATIC_URL = "static/"
SITE_ID = 1
TIME_ZONE = "UTC"
INSTALLED_APPS = ["shop"] + [
    "django.contrib." + name
    for name in ["admin", "auth", "contenttypes", "sessions", "messages", "sites", "flatpages", "redirects"]
]
MIDDLEWARE = [
    "django.contrib.sessions.middleware.SessionMiddleware",
    "django.contrib.auth.middleware.AuthenticationMiddleware",
    "django.contrib.messages.middleware.MessageMiddleware",
]
TEMPLATES = [{
    "BACKEND": "django.template.backends.django.DjangoTemplates",
    "APP_DIRS": True,
    "OPTIONS": {"context_processors": [
        "django.template.context_processors.request",
        "django.contrib.auth.context_processors.auth",
        "django.contrib.messages.context_processors.messages",
    ]},
}]
CACHES = {"default": {"BACKEND": "django.core.cache.backends.db.DatabaseCache", "LOCATION": "cache"}}
DATABASES = {"default": {
    "ENGINE": "django.db.backends.mysql",
    "USER": "root",
    "HOST": os.environ["DATABASE_SOCKET"] or os.environ["DATABASE_HOST"],
    **{name: os.environ["DATABASE_" + name] for name in ["NAME", "PORT", "PASSWORD"]},
}}
