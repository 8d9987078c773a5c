"""`winnow-zodb restore` on a migrated site, whose keeper still reaches every object."""

from datetime import timedelta
from pathlib import Path

from cluster import Cluster
from OFS.Application import Application
from OFS.Folder import Folder
from persistent.mapping import PersistentMapping
from storage.test_zope import admin, configure, console

from migration.moving import Move


def test_the_keeper_does_not_count_as_a_user_of_an_items_parts(
    cluster: Cluster, tmp_path: Path
) -> None:
    app, cart, home = Application(), Folder("cart"), tmp_path / "site"
    cart.lines = PersistentMapping(book=30)
    cart.account = app.account = PersistentMapping(balance=100)
    app._setObject("cart", cart)
    with Move("file", cluster, tmp_path) as move:
        move.finish_with(Application=app)
        move.client.operator.set_grace(timedelta(hours=1))
    configure(home, cluster.folder)
    console(
        home,
        """
        app.account["balance"] -= app.cart.lines.pop("book")
        app._delObject("cart")
        commit()
        """,
    )

    said = admin(home, "restore", "/cart")

    assert console(home, "print(app.account, app.cart.lines)") == "{'balance': 70} {'book': 30}"
    assert said.count("Not restored") == 1
