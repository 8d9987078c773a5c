"""The build step that makes the module winnow.v1.winnow_pb2 from the project's one .proto."""

import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

from google.protobuf.descriptor_pb2 import FileDescriptorSet
from hatchling.builders.hooks.plugin.interface import BuildHookInterface

# protoc's own module would refuse any protobuf library that is older than the build's.
MODULE = """# Generated from winnow.proto. Do not edit.
from google.protobuf import descriptor_pool as _pool
from google.protobuf.internal import builder as _builder

DESCRIPTOR = _pool.Default().AddSerializedFile({descriptor!r})
_builder.BuildMessageAndEnumDescriptors(DESCRIPTOR, globals())
_builder.BuildTopDescriptorsAndMessages(DESCRIPTOR, __name__, globals())
"""


class Generate(BuildHookInterface):  # type: ignore[type-arg]
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        root = Path(self.root)
        if (root / "PKG-INFO").exists():
            return  # A source distribution has the module already.
        protos = root.parent / "client/src/main/protobuf"
        with tempfile.TemporaryDirectory() as scratch:
            described = Path(scratch, "descriptors")
            options = [f"-I{protos}", f"--pyi_out={root / 'src'}", f"-o{described}"]
            protoc = [sys.executable, "-m", "grpc_tools.protoc"]
            subprocess.run([*protoc, *options, "winnow/v1/winnow.proto"], check=True)
            (proto,) = FileDescriptorSet.FromString(described.read_bytes()).file
        module = MODULE.format(descriptor=proto.SerializeToString())
        (root / "src/winnow/v1/winnow_pb2.py").write_text(module)
