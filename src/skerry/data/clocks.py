"""Refuses times that would sort readings in another order than they were taken in.

Those are times that come round again, since they lack their date or year, and dates in digits whose year comes last.
"""

from datetime import datetime
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skerry.data.fields import parsed_time, require
from skerry.data.options import Options
from skerry.errors import BadInput

HALF_YEAR_S = 183 * 86_400
SAMPLES_A_CHUNK = 50
_YEAR_LAST = [
    day + year + clock for day in ("%d%m", "%m%d") for year in ("%Y", "%y") for clock in ("", "%H", "%H%M", "%H%M%S")
]
_MOMENT = datetime(2026, 11, 23)
_COMES_ROUND = "comes round again, since time_format has no {0}. Name a column that has the {0} too"

Times = NDArray[np.float64]


class Clock:
    """Follows a source's times in the order of its files."""

    def __init__(self, options: Options) -> None:
        self._options, self._lacks = options, _lacks(options.time_format)
        self._last: dict[float, float] = {}  # by group
        self._openings: dict[float, list[float]] = {}  # likewise: each file's first time, if they lack their year
        self._directions: dict[float, float] = {}  # likewise: a log may have its newest line first
        self._dates: dict[str, dict[float, datetime]] = {form: {} for form in _YEAR_LAST}  # by each format that fits

    def follow(self, times: Times, groups: NDArray[np.float32], *, are_numbers: bool, opens_file: bool) -> None:
        is_known = np.isfinite(times) & np.isfinite(groups)
        times, groups = times[is_known], groups[is_known]
        if are_numbers:
            self._try_as_dates(np.unique(times))
        for group in np.unique(groups).tolist() if self._lacks and not are_numbers else ():
            own, is_sound = times[groups == group], np.ones(len(is_known), bool)
            if self._lacks == "year" and opens_file and own[0] < 0:
                self._openings.setdefault(group, []).append(own[0])
                self._last.pop(group, None)
            steps = np.diff(own, prepend=self._last.get(group, own[0]))
            self._last[group] = own[-1]
            direction = self._directions[group] = self._directions.get(group) or steps[(steps != 0).argmax()]
            goes_on = steps * direction >= 0 if self._lacks == "date" else np.abs(steps) < HALF_YEAR_S
            is_sound[np.flatnonzero(is_known)[groups == group]] = goes_on | (own > 0)  # or its file knows the date
            require(is_sound, _COMES_ROUND.format(self._lacks))

    def check(self, files: list[Path]) -> None:
        """Once all are read. In a log the days vary more than the years, which tells 230526 from 260523."""
        for firsts in self._openings.values():  # files such as Apr.csv and Feb.csv are not in the order of time
            back = -np.diff(firsts)[np.diff(firsts) < 0]
            if (len(back) and back.min() > HALF_YEAR_S) or (np.diff(sorted(firsts)) > HALF_YEAR_S * 1.5).any():
                raise BadInput(f'{files[0]}: "{self._options.time}" {_COMES_ROUND.format("year")}.')
        for form, by_number in self._dates.items():
            dates = [date for _, date in sorted(by_number.items())]
            if dates != sorted(dates) and len({each.day for each in dates}) > len({each.year for each in dates}):
                raise BadInput(
                    f'{files[0]}: "{self._options.time}" seems to hold dates in digits, which do not sort as numbers. '
                    f'Say how they are written, as in time_format="{form}".'
                )

    def _try_as_dates(self, stamps: Times) -> None:
        stamps = stamps[:: len(stamps) // SAMPLES_A_CHUNK + 1]
        for form, found in list(self._dates.items()):
            digits = len(_MOMENT.strftime(form))
            for stamp in stamps.tolist():
                if stamp % 1 or not (date := parsed_time(f"{stamp:0{digits}.0f}", form)):
                    del self._dates[form]
                    break
                found[stamp] = date


def _lacks(time_format: str | None) -> str | None:
    def has(codes: str) -> bool:
        return time_format is None or any(f"%{code}" in time_format for code in codes)

    return None if has("YyGFDsxc") else "year" if has("jmbB") else "date"
