"""Known readings, written in many ordinary ways, come back exactly, with a true note for each line left out."""

import bz2
import gzip
import lzma
import random
import re
import zipfile
from collections import Counter
from datetime import datetime, timedelta

import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput

PACKERS = {"": bytes, ".gz": gzip.compress, ".bz2": bz2.compress, ".xz": lzma.compress, ".zip": None}
COLUMNS = ["time", "turbine", "wind", "remark", "power"]


class Site:
    """Writes exports, and keeps count of what a reader must find in them."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.decimal, self.encoding = self.random.choice(".,"), self.random.choice(["utf-8", "cp1252", "utf-16"])
        self.time_format = self.random.choice([None, "%d.%m.%Y %H:%M"])
        self.has_time = self.maybe(0.6)
        self.readings, self.left_out, self.refusable = Counter(), 0, set()

    def maybe(self, chance=0.3):
        return self.random.random() < chance

    def cells(self, number):
        time = datetime(2026, 3, 1) + timedelta(minutes=10 * (number // 2))
        return {
            "time": f"{time:{self.time_format or '%Y-%m-%d %H:%M'}}",
            "turbine": self.random.choice(["WTG", "wtg"]) + str(number % 2),
            "wind": f"{number}{self.decimal}5",
            "remark": self.random.choice(["", "ok", "Störung", 'a 5" pipe', "one, two; three", "two\nlines"]),
            "power": f"{2 * number}{self.decimal}25",
        }

    def export(self, name, numbers):
        delimiter = self.random.choice(";\t|" if self.decimal == "," else ",;\t|")
        order, quotes_all = ["time", *self.random.sample(COLUMNS[1:], 4)], self.maybe()

        def line(cells):
            texts = (cells.get(column, "") for column in order)
            quoted = ('"' + t.replace('"', '""') + '"' if quotes_all or re.search("[,;\n]", t) else t for t in texts)
            return delimiter.join(quoted)

        header = line({column: self.random.choice([column, column.title()]) for column in COLUMNS})
        titles = self.random.sample(
            ["Export of März", "# made by hand", f"Rows{delimiter}144"], self.random.randrange(3)
        )
        units = [line({"wind": "m/s", "power": "kW"})] * self.maybe()
        body = []
        for number in numbers:
            body.append(line(cells := self.cells(number)))
            if self.maybe(0.04):
                struck = "# " + line(cells | {"remark": ""})
                gap, total = line(cells | {"wind": "NaN"}), line({"time": "Subtotal", "wind": "9", "power": "9"})
                body.append(self.random.choice([struck, header, delimiter * 4, gap, *[total] * (not self.has_time)]))
        totals = self.random.choice([1, 2, 12, 250]) * self.maybe()
        body += [line({"time": "Total", "wind": "99999", "power": "99999"})] * totals
        lines = [*titles, header, *units, *body]
        if self.maybe(0.03):
            lines.sort()
            self.refusable.add(name)
        cut = line(self.cells(9998) | {"remark": "ok"})[:20] * self.maybe()
        self.readings.update(numbers)
        self.left_out += len(lines) - 1 - len(numbers) + bool(cut)
        return self.random.choice(["\n", "\r\n"]).join([*lines, cut]).encode(self.encoding)

    def write(self, folder):
        end = 0
        for name in self.random.sample(["jan", "feb", "day10", "day9"], self.random.randint(1, 4)):
            first = max(0, end - self.random.randrange(30) * self.has_time)
            end += self.random.randint(20, 200)
            content, suffix = self.export(name, range(first, end)), self.random.choice(list(PACKERS))
            if suffix == ".zip":
                with zipfile.ZipFile(folder / f"{name}.zip", "w") as archive:
                    archive.writestr(f"{name}.csv", content)
            else:
                (folder / f"{name}.csv{suffix}").write_bytes(PACKERS[suffix](content))

    def read(self, folder):
        order = {"time": "time", "time_format": self.time_format, "group": "turbine"} if self.has_time else {}
        form = {"decimal": self.decimal, "encoding": self.encoding, "missing": "drop"}
        return read_rows(folder, "power", features=["wind"], regression=True, **form, **order)


@pytest.mark.parametrize("seed", range(150))
def test_every_line_is_a_row_the_header_or_in_a_note(tmp_path, seed):
    site = Site(seed)
    site.write(tmp_path)
    try:
        rows = site.read(tmp_path)
    except BadInput as refusal:
        if not any(name in str(refusal) for name in site.refusable):
            raise
        return
    winds, powers = (part.flatten().tolist() for part in rows.take(torch.arange(len(rows))))
    assert sorted(zip(winds, powers, strict=True)) == [(n + 0.5, 2 * n + 0.25) for n in sorted(site.readings)]
    counts = [re.search(r"(left out|taken as units|kept once): ([\d,]+)", note) for note in rows.notes]
    noted = sum(int(count[2].replace(",", "")) for count in counts if count)
    assert noted == site.left_out + site.readings.total() - len(site.readings), rows.notes
