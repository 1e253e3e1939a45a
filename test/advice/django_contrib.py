"""Fills the tables of Django's own applications, or calls those applications, which generate every query."""
import sys
import time
from datetime import timedelta

import django
from django.apps import apps
from django.conf import settings
from django.core.cache import cache
from django.core.management import call_command
from django.test import Client
from django.utils import timezone

ROW_COUNT = 20_000


def load_tables():
    from django.contrib.auth.hashers import make_password

    call_command("migrate")
    call_command("createcachetable")
    password, expiry = make_password("password"), timezone.now() + timedelta(days=1)
    for label, make_fields in {
        "auth.User": lambda number: {"id": number, "username": f"user{number}", "password": password, "is_staff": True},
        "sessions.Session": lambda number: {"session_key": f"key{number}", "expire_date": expiry + timedelta(seconds=number)},
        "flatpages.FlatPage": lambda number: {"id": number, "url": f"/page/{number}/", "template_name": "admin/base.html"},
        "flatpages.FlatPage_sites": lambda number: {"flatpage_id": number, "site_id": 1},
        "redirects.Redirect": lambda number: {"site_id": 1, "old_path": f"/old/{number}/", "new_path": "/"},
        "admin.LogEntry": lambda number: {"user_id": number % 1000 + 1, "action_flag": 1},
    }.items():
        model = apps.get_model(label)
        model.objects.bulk_create((model(**make_fields(number)) for number in range(1, ROW_COUNT + 1)), batch_size=1000)


def run_traffic():
    start_time = time.monotonic()
    for number in range(1, 31):
        client = Client()
        assert client.login(username=f"user{number}", password="password")
        for path, expected_status in {"/admin/": 200, f"/page/{number}/": 200, f"/old/{number}/": 301}.items():
            assert client.get(path).status_code == expected_status, path
        cache.get_or_set(f"key{number}", number)
        call_command("clearsessions")
    print(f"{time.monotonic() - start_time:.2f} s")


settings.PASSWORD_HASHERS = ["django.contrib.auth.hashers.MD5PasswordHasher"]
settings.MIDDLEWARE += [
    "django.contrib.flatpages.middleware.FlatpageFallbackMiddleware",
    "django.contrib.redirects.middleware.RedirectFallbackMiddleware",
]
django.setup()
{"load": load_tables, "run": run_traffic}[sys.argv[1]]()
