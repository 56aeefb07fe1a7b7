"""A Django application that migrates, distributes its tables, runs and migrates again."""

import django
from django.conf import settings

settings.configure(
    DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "sluice"}},
    INSTALLED_APPS=["django.contrib.contenttypes", "django.contrib.auth", "django.contrib.sessions"],
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    USE_TZ=True,
)
django.setup()

from django.contrib.auth.models import User
from django.core.management import call_command
from django.core.management.color import no_style
from django.db import IntegrityError, connection, models, transaction


class Country(models.Model):
    name = models.CharField(max_length=20, unique=True)

    class Meta:
        app_label = "shop"


class Customer(models.Model):
    name = models.CharField(max_length=20, db_index=True)
    country = models.ForeignKey(Country, models.PROTECT)
    profile = models.JSONField(default=dict)

    class Meta:
        app_label = "shop"


class Order(models.Model):
    customer = models.ForeignKey(Customer, models.DO_NOTHING)
    total = models.IntegerField()

    class Meta:
        app_label = "shop"


def migrate() -> None:
    call_command("migrate", verbosity=0)
    with connection.schema_editor() as editor:
        for model in Country, Customer, Order:
            editor.create_model(model)
    with connection.schema_editor() as editor:
        editor.execute("ALTER TABLE shop_order DROP CONSTRAINT shop_order_pkey, ADD PRIMARY KEY (customer_id, id)")
        editor.execute("SELECT create_reference_table('shop_country')")
        editor.execute("SELECT create_distributed_table('shop_customer', 'id')")
        editor.execute("SELECT create_distributed_table('shop_order', 'customer_id')")


def run() -> None:
    assert User.objects.create_user("ann").pk == 1
    country = Country.objects.create(name="Chile")
    customers = Customer.objects.bulk_create(Customer(name=f"c{i}", country=country, profile={"n": i}) for i in range(1, 22))
    assert [c.pk for c in customers] == list(range(1, 22))
    with transaction.atomic():
        orders = [Order.objects.create(customer=c, total=c.pk) for c in customers]
    assert len({o.pk for o in orders}) == 21
    try:
        with transaction.atomic():
            Order.objects.create(customer_id=99, total=1)
        raise AssertionError("the deferred foreign key was not checked")
    except IntegrityError:
        pass
    with transaction.atomic():
        customer = Customer.objects.select_for_update().get(profile__n=3)
        customer.name = "third"
        customer.save()
    Order.objects.filter(customer=customers[-1]).delete()
    customers[-1].delete()
    assert Order.objects.aggregate(n=models.Sum("total"))["n"] == 210
    spent = models.Subquery(Order.objects.filter(customer=models.OuterRef("pk")).values("total")[:1])
    top = Customer.objects.select_related("country").annotate(spent=spent).order_by("-spent")[:2]
    assert [(c.name, c.country.name, c.spent) for c in top] == [("c20", "Chile", 20), ("c19", "Chile", 19)]
    assert Order.objects.get(pk=orders[2].pk).customer.name == "third"


def migrate_again() -> None:
    field = models.CharField(max_length=5, default="new")
    field.set_attributes_from_name("state")
    with connection.schema_editor() as editor:
        editor.add_field(Order, field)
    with connection.cursor() as cursor:
        for statement in connection.ops.sequence_reset_sql(no_style(), [Customer, Order]):
            cursor.execute(statement)
        cursor.execute("SELECT count(*) FROM shop_order WHERE state = 'new'")
        assert cursor.fetchone() == (20,)
        assert "shop_order_pkey" in connection.introspection.get_constraints(cursor, "shop_order")


migrate()
run()
migrate_again()
