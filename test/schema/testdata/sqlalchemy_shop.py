"""A SQLAlchemy application that migrates, distributes its tables, runs and migrates again with Alembic."""

import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm

Base = orm.declarative_base()
engine = sa.create_engine("postgresql+psycopg2://", future=True)


class Customer(Base):
    __tablename__ = "shop_customer"
    id = sa.Column(sa.Integer, primary_key=True)
    name = sa.Column(sa.String(20), index=True)
    tags = sa.Column(sa.ARRAY(sa.Text))
    orders = orm.relationship("Order", cascade="all, delete-orphan")


class Order(Base):
    __tablename__ = "shop_order"
    customer_id = sa.Column(sa.ForeignKey("shop_customer.id", ondelete="CASCADE"), primary_key=True)
    id = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    state = sa.Column(sa.Enum("new", "paid", name="order_state"), server_default="new")
    total = sa.Column(sa.Numeric(8, 2))


def migrate() -> None:
    with engine.begin() as connection:
        Base.metadata.create_all(connection)
        for table, key in ("shop_customer", "id"), ("shop_order", "customer_id"):
            connection.execute(sa.select(sa.func.create_distributed_table(table, key)))
        assert compare_metadata(MigrationContext.configure(connection), Base.metadata) == []


def run() -> None:
    with orm.Session(engine) as session:
        session.add_all(Customer(name=f"c{i}", tags=["a"], orders=[Order(total=i), Order(total=1)]) for i in range(1, 22))
        session.commit()
        with session.begin_nested():
            session.delete(session.get(Customer, 21))
        session.get(Customer, 3).orders[0].state = "paid"
        session.commit()
        spent = sa.func.sum(Order.total)
        top = session.execute(sa.select(Customer.name, spent).join(Order).group_by(Customer.id).order_by(spent.desc()).limit(2)).all()
        assert top == [("c20", 21), ("c19", 20)], top
        assert session.scalar(sa.select(sa.func.count(sa.distinct(Order.id)))) == 40
        assert session.scalars(sa.select(Order.customer_id).filter_by(state="paid")).all() == [3]


def migrate_again() -> None:
    with engine.begin() as connection:
        op = Operations(MigrationContext.configure(connection))
        op.add_column("shop_order", sa.Column("note", sa.Text))
        op.execute("UPDATE shop_order SET note = 'none'")
        op.alter_column("shop_order", "note", nullable=False, new_column_name="remark")
        op.create_unique_constraint("one_name", "shop_customer", ["id", "name"])
    with engine.connect() as connection:
        assert connection.scalar(sa.text("SELECT count(*) FROM shop_order WHERE remark = 'none'")) == 40


migrate()
run()
migrate_again()
