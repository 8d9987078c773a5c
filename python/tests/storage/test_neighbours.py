"""Winnow does not see a reference that another database of a multi-database stores."""

from typing import Any

import pytest
import ZODB.config
from cluster import await_reclaimed
from persistent.mapping import PersistentMapping
from ZODB.POSException import InvalidObjectReference, POSKeyError, StorageError

from storage.databases import Databases, Session, id_of
from winnow_zodb import WinnowStorage


def configured(databases: Databases, *, ours: str = "", theirs: str = "") -> Any:
    db = ZODB.config.databaseFromString(
        f"""%import winnow_zodb
        <zodb main>
          <winnow>
            cluster {databases.cluster.folder}/cluster.json
            {ours}
          </winnow>
        </zodb>
        <zodb mounted>
          {theirs}
          <mappingstorage/>
        </zodb>"""
    )
    databases.callback(db.close)
    return db


def move_a_document_out(session: Session) -> Any:
    session.put(document=PersistentMapping(text="kept"))
    with session.manager:
        mounted = session.connection.get_connection("mounted").root()
        mounted["document"] = session.root.pop("document")
    return mounted["document"]


@pytest.mark.parametrize("winnow_first", [True, False])
def test_a_database_that_may_refer_into_this_one_is_refused(
    databases: Databases, winnow_first: bool
) -> None:
    storages: list[WinnowStorage | None] = [databases.storage(), None]
    first, second = storages if winnow_first else reversed(storages)
    db = ZODB.DB(first, database_name="first")

    with pytest.raises(StorageError, match="allow-implicit-cross-references false"):
        ZODB.DB(second, database_name="second", databases=db.databases)
    with pytest.raises(StorageError, match="may store references"):
        db.open()


def test_one_that_may_not_is_accepted(databases: Databases) -> None:
    session = Session(configured(databases, theirs="allow-implicit-cross-references false"))

    with pytest.raises(InvalidObjectReference):
        move_a_document_out(session)


def test_two_of_winnows_are_accepted_since_each_refuses_such_references(
    databases: Databases,
) -> None:
    db = databases.db()
    other = ZODB.DB(databases.storage(), database_name="other", databases=db.databases)

    assert Session(other).connection.get_connection(db.database_name).root() == {}


def test_a_database_that_has_been_closed_is_no_obstacle(databases: Databases) -> None:
    db = databases.db()
    ZODB.DB(databases.storage(), database_name="other", databases=db.databases).close()

    assert Session(db).root == {}


def test_on_the_operators_word_what_only_the_other_refers_to_is_reclaimed(
    databases: Databases,
) -> None:
    document = move_a_document_out(
        Session(configured(databases, ours="allow-outside-references true"))
    )

    await_reclaimed(databases.client, id_of(document))

    with pytest.raises(POSKeyError):
        databases.session().connection.get(document._p_oid)
