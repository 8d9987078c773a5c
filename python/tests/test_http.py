"""Replies as a proxy may frame them, or break them."""

import pytest
from proxies import CONTENT_TYPE, answer, response, serving

import winnow
from winnow import api

REPLY = api.ReadReply(tid=7, objects=[api.StoredObject(data=b"\r\n\r\n" * 9), api.StoredObject()])
BODY = REPLY.SerializeToString()
WHOLE = response(200, BODY, CONTENT_TYPE)
OK = b"HTTP/1.1 200 OK\r\n" + CONTENT_TYPE
CHUNKED = (
    OK
    + b"transfer-encoding: Chunked \r\n\r\n"
    + b"".join(b"%X;x=y\r\n%s\r\n" % (len(it), it) for it in (BODY[:11], BODY[11:]))
    + b"0\r\nTrailer: x\r\n\r\n"
)


@pytest.mark.parametrize("reply", [WHOLE, CHUNKED, b"HTTP/1.1 103 Hint\r\n\r\n" + WHOLE])
def test_replies_that_come_byte_by_byte_share_one_connection(reply: bytes) -> None:
    with serving(answer(*(bytes([it]) for it in reply)), answer(response(404))) as url:
        client = winnow.Client(url, "token")
        assert [client.read([]), client.read([])] == [REPLY, REPLY]


def test_a_broken_reply_is_never_taken_for_an_answer() -> None:
    cut = [reply[:length] for reply in (WHOLE, CHUNKED) for length in range(len(reply) - 1)]
    others = [OK + b"\r\n" + BODY[:2], response(200), response(200, b"\xff", CONTENT_TYPE), b"?"]
    for broken in [*cut, *others, b"x" * 100_000, CHUNKED.replace(b"B;", b"-B;")]:
        with serving(answer(broken, hang_up=True), answer(WHOLE)) as url:
            assert winnow.Client(url, "token").read([]) == REPLY


def test_a_call_that_was_interrupted_leaves_no_reply_for_the_next(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def interrupt(*_: object) -> None:
        raise KeyboardInterrupt

    with serving(answer(response(200, b"", CONTENT_TYPE)), answer(WHOLE)) as url:
        client = winnow.Client(url, "token")
        with monkeypatch.context() as patch:
            patch.setattr("winnow._connection.Connection._receive", interrupt)
            with pytest.raises(KeyboardInterrupt):
                client.read([])
        assert client.read([]) == REPLY
