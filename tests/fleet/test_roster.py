"""No site and no column of a roster is lost without a word, and no file ends in a traceback."""

import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet
from skerry.fleet.roster import read_roster
from skerry.formats.plan import is_unmetered


def names(tmp_path, header, cells):
    lines = [f"s{site},127.0.0.1:{7400 + site},{cell}\n" for site, cell in enumerate(cells)]
    (tmp_path / "sites.csv").write_text(header + "\n" + "".join(lines))
    return [row.name for row in read_roster(tmp_path / "sites.csv")]


@pytest.mark.parametrize("column", ["monthly budget", "updated", "date", ""])
def test_an_unused_column_is_named(tmp_path, column, caplog):
    assert names(tmp_path, f"name,address,{column}", ["100 MB"] * 2) == ["s0", "s1"]
    assert f'not used: "{column}"' in caplog.text if column else "not used: number 3" in caplog.text


@pytest.mark.parametrize("column", ["budget (MB)", "buget", "uplink", "regions"])
def test_a_column_that_is_nearly_ours_is_refused(tmp_path, column):
    with pytest.raises(BadInput, match="unknown column"):
        names(tmp_path, f"name,address,{column}", ["1"])


@pytest.mark.parametrize("last", ["ok", '5"', '"other'])
def test_a_stray_quote_swallows_no_site(tmp_path, last):
    with pytest.raises(BadInput, match="line 3: a quote is left open"):
        names(tmp_path, "name,address,notes", ["ok", '"new modem', last])


def test_a_note_may_span_lines(tmp_path):
    assert names(tmp_path, "name,address,notes", ['"new modem,\nin May"', '5" mast']) == ["s0", "s1"]


def test_a_line_that_is_commented_out_is_no_site(tmp_path, caplog):
    assert names(tmp_path, "name,address,region\n#old,127.0.0.1:1,\n# gone, for, good, now", ["a"]) == ["s0"]
    assert "are not sites: 2, 3" in caplog.text


def test_a_site_above_the_header_is_refused(tmp_path):
    with pytest.raises(BadInput, match="line 1: a site stands above the header"):
        names(tmp_path, "a,127.0.0.1:1,\nname,address,region", ["a"])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("a = " + "[" * 5000 + "]" * 5000, "nested"),
        ("a = " + "{a = " * 100 + "1" + "}" * 100, "nested"),
        ("a." * 500_000 + "a = 1", "nested"),
        ("[" + "a." * 500_000 + "a]", "nested"),
        ("[training]\nsteps = " + "9" * 5000, "too large"),
        ("[training]\nsteps = 0x" + "f" * 5000, "training.steps: .* too large"),
        ('[run]\nname = "a"\ntask = "b"\nstart = "in 1e99 s"', "run.start: .* too large"),
        ('[run]\nname = "a"\ntask = "b"\nduration = "1 h"\nbudget = "1e9 TB"', "run.budget: .* too large"),
        ("[run]\nseed = nan", "run.seed: .* not finite"),
    ],
    ids=range(9),
)
def test_an_absurd_file_gets_a_message(tmp_path, text, message):
    (tmp_path / "fleet.toml").write_text(text)
    with pytest.raises(BadInput, match=message):
        load_fleet(tmp_path)


def on_terminals(tmp_path, *cells, sites=None):
    names(tmp_path, "name,address,terminal,up", cells)
    run = '[run]\nname = "a"\ntask = "a"\nduration = "1h"\nbudget = "5 models"\n[sites]\nfile = "sites.csv"\n'
    (tmp_path / "fleet.toml").write_text(f'{run}[link]\nup = "120 kB/s"\ndown = "600 kB/s"\nround_trip = "1s"\n')
    return [(site.up_bytes_s / 1000, site.down_bytes_s / 1000) for site in load_fleet(tmp_path, sites).sites]


def test_sites_on_one_terminal_share_its_rates_even_in_a_sample(tmp_path):
    cells = "a,", "A,", "a,", "b,", "b,60 kB/s", ",", ",", "c,"
    assert on_terminals(tmp_path, *cells) == [(40, 200)] * 3 + [(30, 300)] * 2 + [(120, 600)] * 3
    assert on_terminals(tmp_path, *cells, sites=4) == [(40, 200), (40, 200), (30, 300), (120, 600)]


def test_a_terminal_with_two_rates_is_refused(tmp_path):
    with pytest.raises(BadInput, match=r's0.*s1 share the terminal "a", but differ in "up"'):
        on_terminals(tmp_path, "a,1 Mbit/s", "a,2 Mbit/s", ",", ",")


def test_a_site_can_be_unmetered_but_not_the_run(tmp_path):
    on_terminals(tmp_path, *[","] * 4)
    names(tmp_path, "name,address,budget", ["Unmetered", "", "2 models", ""])
    budgets = [site.budget.to_bytes(1000) for site in load_fleet(tmp_path).sites]
    assert is_unmetered(budgets[0]) and budgets[1:] == [5000, 2000, 5000]
    (path := tmp_path / "fleet.toml").write_text(path.read_text().replace("5 models", "unmetered"))
    with pytest.raises(BadInput, match=r"run\.budget"):
        load_fleet(tmp_path)
