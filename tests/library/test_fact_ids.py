"""Python's protobuf library must give each fact the id that internal/fact gives it."""

import hashlib
import re
import subprocess
import sys
from pathlib import Path

from google.protobuf import descriptor_pb2, message_factory, text_format

ROOT = Path(__file__).parents[2]
SHORTHAND = {"RANDOM": "0123456789abcdef", "ID1": "1" * 32, "ID2": "2" * 32}


def test_python_gives_each_kind_of_fact_the_same_id_as_go(tmp_path):
    schema = tmp_path / "schema"
    protoc = [sys.executable, "-m", "grpc_tools.protoc", "-Iproto", "--include_imports"]
    subprocess.run([*protoc, f"-o{schema}", "replayaudit/fact.proto"], cwd=ROOT, check=True)
    files = descriptor_pb2.FileDescriptorSet.FromString(schema.read_bytes()).file
    fact_type = message_factory.GetMessages(files)["replayaudit.fact.Fact"]

    examples = (ROOT / "internal/fact/testdata/ids.txt").read_text(encoding="utf-8")
    for word, value in SHORTHAND.items():
        examples = examples.replace(word, f'"{value}"')
    kinds = set()
    for text, wanted in re.findall(r"^fact\n(.*)\n----\n(.*)$", examples, re.MULTILINE):
        fact = text_format.Parse(text, fact_type())
        found = hashlib.sha256(b"replayaudit fact\0" + fact.SerializeToString()).hexdigest()
        assert found == wanted, text
        kinds.add(fact.WhichOneof("body"))
    assert kinds == {each.name for each in fact_type.DESCRIPTOR.oneofs_by_name["body"].fields}
