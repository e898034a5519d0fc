"""Fleet files for tests."""

import tomli_w


def write_fleet(folder, sites=5, duration="30s", **tables):
    """A small fleet with the tiny task. Each of `tables` adds to, or replaces, keys of the table of its name."""
    fleet = {
        "run": {"name": "test", "task": "skerry.tasks.tiny", "duration": duration, "budget": "40 models"},
        "training": {"steps": 64, "checkpoint_every": "1s"},
        "link": {"up": "8 Mbit/s", "down": "8 Mbit/s", "round_trip": "10ms"},
        "sites": {"count": sites},
    }
    for name, table in tables.items():
        fleet[name] = {key: value for key, value in (fleet.get(name, {}) | table).items() if value is not None}
    (folder / "fleet.toml").write_text(tomli_w.dumps(fleet))
    return folder / "fleet.toml"
