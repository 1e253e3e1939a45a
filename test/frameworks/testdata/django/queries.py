"""Prints the results of ordinary uses of the models."""
import datetime
import uuid

import django
from django.db import IntegrityError, transaction
from django.db.models import Avg, Case, Count, Exists, F, OuterRef, Q, StringAgg, Subquery, Sum, Value, When, Window
from django.db.models import functions

django.setup()

from django.contrib.admin.models import LogEntry
from django.contrib.auth.models import Group, Permission, User
from django.core.cache import cache
from django.test import Client
from shop.models import Customer, Order, Tag

user = User.objects.create_superuser("admin", "admin@example.com", "secret")
client = Client()
print(client.post("/admin/login/", {"username": "admin", "password": "secret"}).status_code)
permission_ids = Permission.objects.filter(codename__endswith="_order").values_list("id", flat=True)
print(client.post("/admin/auth/group/add/", {"name": "clerks", "permissions": list(permission_ids)}).status_code)
print([client.get(url).status_code for url in ["/admin/", "/admin/auth/user/?q=adm", f"/admin/auth/user/{user.id}/change/"]])
print(Group.objects.get().permissions.count(), LogEntry.objects.get().object_repr)
cache.set("key", [1, 2])
print(cache.get("key"))

start = datetime.datetime(2024, 1, 31, 12, tzinfo=datetime.UTC)
zoe = Customer.objects.create(name="Zoë", user=user, profile={"level": 2, "tags": ["a", "b"]}, token=uuid.UUID(int=7))
ann, _ = Customer.objects.update_or_create(name="Ann", defaults={"profile": {"level": 5}})
Order.objects.bulk_create(
    Order(customer=[zoe, ann][number % 2], quantity=number, price=number * 1.25, delay=datetime.timedelta(hours=number),
          placed_at=start + datetime.timedelta(days=9 * number))
    for number in range(1, 7))
for weight in [1, 2]:
    Tag.objects.bulk_create([Tag(slug="gift", weight=weight), Tag(slug="rush")], update_conflicts=True, update_fields=["weight"])
orders, customers = Order.objects.order_by("placed_at"), Customer.objects.order_by("name").values_list("name")
orders.last().tags.set(Tag.objects.all())
with transaction.atomic():
    locked = list(orders.select_related("customer").select_for_update(of=["self"], nowait=True)[:2])
    for order in locked:
        order.note = order.customer.name
    Order.objects.bulk_update(locked, ["note"])
    print(orders.filter(customer__name="ann").update(quantity=F("quantity") + 1))
    for invalid in [Customer(name="ANN"), Order(customer=ann, price=-1, placed_at=start), Order(customer_id=-1, price=1, placed_at=start)]:
        try:
            with transaction.atomic():
                invalid.save()
        except IntegrityError as error:
            print(error.args[0])

own_orders = Order.objects.filter(customer=OuterRef("pk"))
for query in [
    orders.values_list("customer__name", "total", "note", "delay", "placed_at"),
    orders.filter(tags__slug__in=["gift", "rush"]).distinct().values_list("price"),
    orders.filter(placed_at__month=2, placed_at__week_day__gt=1).values_list(F("placed_at") + F("delay")),
    orders.annotate(month=functions.TruncMonth("placed_at")).values("month").annotate(Sum("total"), Avg("quantity")).order_by("month"),
    orders.annotate(rank=Window(functions.Rank(), partition_by="customer", order_by="-price")).filter(rank=1).values_list("price"),
    orders.values_list(Case(When(price__gt=5, then=Value("high")), default=Value("low"))),
    orders.dates("placed_at", "week"),
    customers.annotate(large=Count("order", filter=Q(order__price__gt=3))).filter(large__gte=2),
    customers.annotate(latest=Subquery(own_orders.order_by("-placed_at").values("price")[:1])).filter(Exists(own_orders)),
    customers.filter(profile__level__range=(1, 3), profile__tags__contains=["a"], profile__has_key="tags"),
    customers.filter(name__iregex=r"^\w+$").exclude(token=None),
    customers.order_by().union(Tag.objects.values_list("slug")).order_by("name"),
    Tag.objects.aggregate(slugs=StringAgg("slug", Value("/"), order_by="slug"), weight=Sum("weight")).items(),
    (len(order.tags.all()) for order in orders.prefetch_related("tags")),
]:
    print(list(query))
print(sorted(zoe.delete()[1].items()))
