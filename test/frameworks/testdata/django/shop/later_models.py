from django.conf import settings
from django.db import models
from django.db.models.functions import Lower, Now


class Tag(models.Model):
    slug = models.SlugField(unique=True)
    weight = models.FloatField(db_default=1.5)


class Customer(models.Model):
    user = models.OneToOneField(settings.AUTH_USER_MODEL, null=True, on_delete=models.SET_NULL)
    name = models.CharField(max_length=80, default="", db_comment="full name")
    profile = models.JSONField(default=dict)
    token = models.UUIDField(null=True, unique=True)
    joined_at = models.DateTimeField(db_default=Now())

    class Meta:
        db_table_comment = "people who order"
        constraints = [models.UniqueConstraint(Lower("name"), name="unique_lower_name")]


class Order(models.Model):
    customer = models.ForeignKey(Customer, on_delete=models.CASCADE)
    tags = models.ManyToManyField(Tag)
    quantity = models.PositiveIntegerField(default=1)
    price = models.DecimalField(max_digits=10, decimal_places=2)
    total = models.GeneratedField(
        expression=models.F("quantity") * models.F("price"),
        output_field=models.DecimalField(max_digits=14, decimal_places=2), db_persist=True)
    note = models.TextField(default="")
    delay = models.DurationField(null=True)
    placed_at = models.DateTimeField(db_column="ordered_at")

    class Meta:
        db_table = "orders"
        indexes = [models.Index(fields=["customer", "-price"], name="by_customer_and_price")]
        constraints = [models.CheckConstraint(condition=models.Q(price__gte=0), name="price_is_not_negative")]
