import pytest

from skerry.fleet import units


@pytest.mark.parametrize(
    ("text", "amount"),
    [
        ("1GB", 10**9),
        (" 1 gb ", 10**9),
        ("1.5 GiB", 1.5 * 2**30),
        ("1,5 GB", 1.5e9),
        ("0,125 GB", 125e6),
        ("1\N{NO-BREAK SPACE}000 MB", 1e9),
        ("1,000,000 bytes", 1e6),
        ("1.000.000 bytes", 1e6),
        ("2 gigabytes", 2e9),
        ("800 Mbit", 100e6),
        ("1e9 B", 1e9),
        (".5 kB", 500),
    ],
)
def test_sizes(text, amount):
    assert units.parse_bytes(text) == amount
    assert units.parse_budget(text).to_bytes(model_bytes=7) == amount


def test_a_budget_in_models_scales_with_the_model():
    assert units.parse_budget("2.5 Models").to_bytes(model_bytes=1000) == 2500


@pytest.mark.parametrize(
    "text", ["2 Mbit/s", "2Mbps", "2 mbps", "2 Mb/s", "2mbit", "250 kB/s", "250 KBps", "2000 kbit per second"]
)
def test_rates(text):
    assert units.parse_rate(text) == 250_000


@pytest.mark.parametrize(
    "text",
    ["72h", "72 Hours", "3 days", "3d", "4320 min", "2d 24h", "2d24h", "2 days, 23 hours and 60 min", "2.592e5s"],
)
def test_durations(text):
    assert units.parse_duration(text) == 72 * 3600


@pytest.mark.parametrize(("text", "currency"), [("$4/GB", "$"), ("4 EUR per GB", "EUR"), ("0,4 / 100 MB", "")])
def test_prices(text, currency):
    price = units.parse_price(text)
    assert (price.per_byte, price.currency) == (pytest.approx(4e-9), currency)


@pytest.mark.parametrize(
    ("parse", "text", "cause"),
    [
        (units.parse_budget, "800 Mb", "bits or bytes"),
        (units.parse_budget, "5 M", "megabytes or models"),
        (units.parse_budget, "1,500 MB", "1500 or 1.5"),
        (units.parse_budget, "1000", "no unit"),
        (units.parse_budget, "-1 GB", "positive"),
        (units.parse_budget, "1.2.3 GB", "not a number"),
        (units.parse_budget, "nan GB", "positive"),
        (units.parse_budget, "2 Mbit/s", "unit"),
        (units.parse_rate, "2 mb/s", "bits or bytes"),
        (units.parse_rate, "2 MBPS", "bits or bytes"),
        (units.parse_rate, "2 MB", "not a rate"),
        (units.parse_duration, "72", "no unit"),
        (units.parse_duration, "1h30", "no unit"),
        (units.parse_duration, "1 month", "length of time"),
        (units.parse_share, "120%", "not a share"),
    ],
)
def test_what_is_ambiguous_or_wrong_is_refused_with_its_cause(parse, text, cause):
    with pytest.raises(ValueError, match=cause):
        parse(text)
