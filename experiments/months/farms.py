"""Made-up exports of wind farms. Faults come in spells, and each shows in one sensor."""

import numpy as np

SENSORS = "Wind", "Rpm", "Air", "Pitch", "Vibration", "Bearing"
FAULTS = {"blade": ("Vibration", 0.9), "bearing": ("Bearing", 5), "pitch": ("Pitch", 5), "gear": ("Oil", 10)}
SPELL, TURBINES, LAST_WEEK = 4, 3, 0.2


def drift(random, count, memory=0.8):
    noise = random.normal(size=count + 63) * (1 - memory**2) ** 0.5
    return np.convolve(noise, memory ** np.arange(64), "valid")


def turbine(random, count, shares, wind=9.0):
    """Its columns by name. `shares` has each fault's share of the rows."""
    wind = np.clip(wind + 3 * drift(random, count), 4, 22)
    load, air = np.clip((wind - 3) / 9, 0, 1) ** 2, 6 + 3 * drift(random, count)
    columns = {
        "Wind": wind,
        "Air": air,
        "Rpm": random.normal(900 + 700 * load**0.5, 15),
        "Pitch": random.normal(2 * np.clip(wind - 12, 0, None), 0.5),
        "Vibration": random.normal(1 + load, 0.15),
        "Bearing": random.normal(55 + 15 * load + 0.8 * air, 0.5),
        "Oil": random.normal(40 + 22 * load + 0.6 * air, 0.5),
        "Watts": random.normal(3e6 * load, 3e4),
        "Strain": random.normal(1e-4 * wind + 5e-5 * air, 2e-5),
        "Noise": random.normal(90 + 0.5 * wind + 4 * load, 0.3),
        "State": np.full(count, "ok", object),
    }
    firsts = iter(SPELL * random.permutation(count // SPELL))
    for fault, share in shares.items():
        for _ in range(int(share * count / SPELL + random.random())):
            columns["State"][(first := next(firsts)) : first + SPELL] = fault
    for fault, (sensor, rise) in FAULTS.items():
        columns[fault] = (columns["State"] == fault).astype(int)
        columns[sensor] += rise * columns[fault]
    return columns


def write_export(path, month, turbines):
    times = np.datetime64(f"2026-{month:02}-01T00:00") + np.timedelta64(10, "m") * np.arange(len(turbines[0]["State"]))
    lines = (
        ",".join(f"{each:.7g}" if isinstance(each, float) else str(each) for each in (f"T{number}", *row))
        for number, columns in enumerate(turbines)
        for row in zip(times, *columns.values(), strict=True)
    )
    path.write_text("\n".join([",".join(["Turbine", "Time", *turbines[0]]), *lines, ""]))
