"""The first version of the models. makemigrations derives the changes to later_models.py."""
from django.conf import settings
from django.db import models


class Customer(models.Model):
    id = models.AutoField(primary_key=True)
    user = models.OneToOneField(settings.AUTH_USER_MODEL, null=True, on_delete=models.SET_NULL)
    name = models.CharField(max_length=20, null=True)
    fax = models.CharField(max_length=20, default="", db_index=True)


class Order(models.Model):
    customer = models.ForeignKey(Customer, on_delete=models.CASCADE)
    quantity = models.IntegerField(default=1)
    price = models.DecimalField(max_digits=6, decimal_places=2)
    placed_at = models.DateTimeField()

    class Meta:
        unique_together = [("customer", "placed_at")]
