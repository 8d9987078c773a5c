"""Links a new document under the root, using only the stock gRPC library.

On Debian, with a token in $WINNOW_TOKEN:

    apt-get install protobuf-compiler protobuf-compiler-grpc
    apt-get install python3-grpcio python3-protobuf
    examples/python/generate target/python
    export PYTHONPATH=target/python
    /usr/bin/python3 examples/python/documents.py HOST:PORT
"""

import json
import os
import sys
import uuid

import grpc

from winnow.v1 import winnow_pb2 as api
from winnow.v1.winnow_pb2_grpc import WinnowStub

ROOT = 0
TOKEN = [("authorization", "Bearer " + os.environ["WINNOW_TOKEN"])]

# Repeating a call is safe: a commit keeps its request_id.
RETRIES = {
    "name": [{"service": "winnow.v1.Winnow"}],
    "timeout": "60s",
    "waitForReady": True,
    "retryPolicy": {
        "maxAttempts": 5,
        "initialBackoff": "0.5s",
        "maxBackoff": "4s",
        "backoffMultiplier": 2,
        "retryableStatusCodes": ["UNAVAILABLE"],
    },
}


def read(db: WinnowStub, object_id: int) -> api.StoredObject:
    request = api.ReadRequest(ids=[object_id])
    reply: api.ReadReply = db.Read(request, metadata=TOKEN)
    return reply.objects[0]


def commit(db: WinnowStub, *writes: api.Write) -> api.Failure:
    """Returns why the commit was refused; an empty Failure if it was not."""
    request = api.CommitRequest(request_id=str(uuid.uuid4()), writes=writes)
    try:
        db.Commit(request, metadata=TOKEN)
    except grpc.RpcError as error:
        for name, value in error.trailing_metadata():
            if name == "winnow-failure-bin":
                return api.Failure.FromString(value)
        raise
    return api.Failure()


def publish(db: WinnowStub, text: bytes) -> int:
    ids: api.IdsReply = db.Ids(api.IdsRequest(count=1), metadata=TOKEN)
    while True:
        root = read(db, ROOT)
        failure = commit(
            db,
            api.Write(id=ids.first, data=text),
            api.Write(
                id=ROOT,
                version=root.version,
                refs=[*root.refs, ids.first],
                data=root.data,
            ),
        )
        if not failure.error:
            return ids.first
        if failure.error != api.Failure.CONFLICT:
            raise RuntimeError(failure.message)


def main() -> None:
    config = json.dumps({"methodConfig": [RETRIES]})
    options = [("grpc.service_config", config)]
    with grpc.insecure_channel(sys.argv[1], options) as channel:
        db = WinnowStub(channel)
        document = publish(db, b"Hello")
        stored = read(db, document)
        print(f"Object {document} says {stored.data.decode()}.")

        missing = 2**62
        write = api.Write(id=document, version=stored.version, refs=[missing])
        failure = commit(db, write)
        print(api.Failure.Error.Name(failure.error), list(failure.ids))


if __name__ == "__main__":
    main()
