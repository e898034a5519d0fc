import pytest

from skerry.errors import BadInput
from skerry.fleet.config import load_fleet

FLEET = """
[run]
name = "gearbox"
task = "skerry.tasks.tiny"
start = 2027-01-10T06:00:00Z
duration = "72h"
budget = "1 GB"

[link]
up = "2 Mbit/s"
down = "2 Mbit/s"
round_trip = "1.2s"

[sites]
file = "sites.csv"
"""
SITES = """name,address,region,budget
Ærø,127.0.0.1:7401,north,1.5 GB
b,127.0.0.1:7402,north,
c,localhost:7403,south,
007,[::1]:7404,south,
"""


@pytest.fixture
def load(tmp_path):
    def load(fleet=FLEET, roster=SITES, **options):
        (tmp_path / "fleet.toml").write_bytes(fleet.encode())
        (tmp_path / "sites.csv").write_bytes(roster if isinstance(roster, bytes) else roster.encode())
        return load_fleet(tmp_path / "fleet.toml", **options)

    return load


def test_a_row_overrides_the_fleets_defaults(load):
    fleet = load()
    assert [(site.name, site.address, site.budget.amount) for site in fleet.sites] == [
        ("Ærø", ("127.0.0.1", 7401), 1.5e9),
        ("b", ("127.0.0.1", 7402), 1e9),
        ("c", ("localhost", 7403), 1e9),
        ("007", ("::1", 7404), 1e9),
    ]
    assert fleet.run.start.unix_s == 1799560800
    assert fleet.sites[0].up_bytes_s == 250_000


@pytest.mark.parametrize(
    "roster",
    [
        "\ufeff" + SITES.replace(",", ";").replace("1.5", "1,5").replace("\n", "\r\n") + ";;;\r\n\r\n",
        SITES.replace(",", "\t"),
        SITES.replace("name,address,region,budget", ' Name , "ADDRESS",Region,Budget,Notes,'),
        "Our fleet, 2027\n\n" + SITES.replace("\n", "\n,,,\n"),
        "sep=;\n" + SITES.replace(",", ";"),
    ],
)
def test_a_spreadsheets_roster_is_the_clean_one(load, roster):
    assert load(roster=roster) == load()


def test_other_spellings_give_the_same_fleet(load):
    typed = FLEET.replace('"72h"', '"3 days"').replace("1 GB", "1000MB").replace("2 Mbit/s", "2 Mbps")
    typed = typed.replace("2027-01-10T06:00:00Z", '"2027-01-10 07:00+01:00"')
    assert load("\ufeff" + typed.replace("\n", "\r\n")) == load()


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("budget =", "budjet =", r'fleet.toml: run.budjet: unknown key; did you mean "budget"'),
        ("[link]", "[links]", r'links: unknown key; did you mean "link"'),
        ("1 GB", "800 Mb", r"run.budget: .* bits or bytes"),
        ('"1 GB"', "1000", r"run.budget: .* no unit"),
        ("1 GB", "0 GB", r"run.budget: must be more than 0"),
        ("00Z", "00", r"run.start: .* no time zone"),
        ('"72h"', "72h", r"not valid TOML.*line 6"),
        ('duration = "72h"', "", r"run.duration: missing"),
        ('up = "2', 'up = "0', r"link.up: should be greater than 0"),
        ("skerry.tasks.tiny", "nothing.py", r"run.task: there is no file"),
        ('file = "sites.csv"', "count = 3", r"too few"),
        ('file = "sites.csv"', "count = 1000000000000", r"at most 5,000"),
        ("sites.csv", "lost.csv", r"lost.csv: No such file"),
    ],
)
def test_a_wrong_fleet_file_is_told_the_place_and_the_cause(load, old, new, message):
    with pytest.raises(BadInput, match=message):
        load(FLEET.replace(old, new))


@pytest.mark.parametrize(
    ("roster", "message"),
    [
        (SITES + "B,127.0.0.1:7405\n", r'line 6: the site "B" is repeated from line 3'),
        (SITES + "e,127.0.0.1:7401\n", r"line 6: the address 127.0.0.1:7401 is repeated from line 2"),
        (SITES + "../x,127.0.0.1:7405\n", r"line 6: name: '../x' is not allowed"),
        (SITES + ",127.0.0.1:7405\n", r"line 6: name: missing"),
        (SITES + "e,127.0.0.1\n", r"line 6: address: .* not host:port"),
        (SITES + "e,127.0.0.1:70000\n", r"line 6: address: .* not host:port"),
        (SITES + "e,127.0.0.1:7405,north,1,5 GB\n", r"line 6: more cells than the header"),
        (SITES.replace("budget", "budjet"), r'unknown column "budjet"; call it "budget"'),
        (SITES.replace("region", "name"), r"appears twice"),
        (SITES.partition("\n")[2], r"no header"),
        (SITES.encode("cp1252"), r"not UTF-8"),
        ("name\n" + "\n".join(map(str, range(6000))), r"line 5002: .* at most 5,000"),
    ],
    ids=lambda value: value[-30:],
)
def test_a_wrong_roster_is_told_the_line_and_the_cause(load, roster, message):
    with pytest.raises(BadInput, match=message):
        load(roster=roster)


def test_a_sample_is_spread_over_the_roster(load):
    fleet = load(roster="name\n" + "\n".join(map(str, range(12))), sites=4, seed=9)
    assert [site.name for site in fleet.sites] == ["0", "3", "6", "9"]
    assert fleet.run.seed == 9
