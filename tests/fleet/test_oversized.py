"""A key of thousands of parts would take the TOML parser minutes and gigabytes."""

import pytest

from skerry.errors import BadInput
from skerry.fleet import schema

KEY = "a." * 5000 + "a"


@pytest.mark.parametrize(
    "text", [f"\t{KEY}=1", f'"$".{KEY}=1', f"[ {KEY} ]", f'x={{y="""\n""", {KEY}=1}}', "'=' . " * 5000 + "a=1"], ids=len
)
def test_a_deep_key_never_reaches_the_parser(tmp_path, monkeypatch, text):
    monkeypatch.setattr(schema.tomllib, "loads", pytest.fail)
    (tmp_path / "a.toml").write_text(text)
    with pytest.raises(BadInput, match="nested more than"):
        schema.read_toml(tmp_path / "a.toml", schema.Table)


def test_dots_in_text_and_comments_are_no_key(tmp_path):
    class Named(schema.Table):
        name: str

    (tmp_path / "a.toml").write_text(f'# {KEY}\nname = "{KEY}"')
    assert schema.read_toml(tmp_path / "a.toml", Named).name == KEY
