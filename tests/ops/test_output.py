import io
import json
import sys

from skerry.cli.output import print_json


def test_json_arrives_whole_though_a_write_takes_only_a_part(monkeypatch):
    class Pipe(io.BytesIO):
        def write(self, data):
            return super().write(data[:1000])

    monkeypatch.setattr(sys, "stdout", io.TextIOWrapper(pipe := Pipe(), write_through=True))
    print_json(list(range(1000)))
    assert json.loads(pipe.getvalue()) == list(range(1000))
