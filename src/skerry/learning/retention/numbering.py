"""Which output each label stands for, by the gradient of the loss itself: journal/bug-loss-renumbers-labels.md.

A loss may take 1 off its labels, or look them up. It confirms the model's answer for a row if it pushes that output up
more than any other. With labels that are the outputs' own numbers, it confirms no other answer, however poor the model.
"""

from collections import Counter, defaultdict
from dataclasses import replace

import torch
from torch import Tensor

from skerry.learning.retention.odds import Reading

LEAST_ROWS, LEAST_BATCHES = 8, 4  # that confirm another output for a label. A loss may mix the rows of a batch
MOST_OWN = 0.1  # of that label's rows may push its own output up, as smoothing does
CLEAR = 2.0  # times the next output's push. Smoothing pushes all unlikely ones alike
MOST_LABELS = 1024  # of a batch


class Numbering:
    def __init__(self) -> None:
        self._pushed, self._confirmed = (defaultdict[float, Counter[int]](Counter) for _ in range(2))
        self._batches, self._odd = Counter[float](), set[float]()
        self.is_changed = False  # the number of one output stands for another, so no label can be taken as it is

    def see(self, reading: Reading, labels: Tensor, outputs: Tensor, slopes: Tensor) -> None:
        """`slopes` is the gradient of the loss in the `outputs`."""
        plain = replace(reading, gives_chances=False)
        outputs, slopes = (plain.logits(each).flatten(0, 1) for each in (outputs, slopes))
        if len(outputs) != labels.numel():
            return
        labels, outputs, slopes = labels.flatten()[:MOST_LABELS], outputs[:MOST_LABELS], slopes[:MOST_LABELS]
        (least, second), (pushed, _) = (each.T for each in slopes.topk(2, largest=False))
        is_clear = least < second.minimum(CLEAR * second)  # a row that the loss ignores has no slope
        is_clear &= labels.to(slopes.device).isfinite()
        seen, confirmed = set(), set()
        columns = (each.tolist() for each in (labels, pushed, outputs.argmax(1), is_clear))
        for label, output, answer, counts in zip(*columns, strict=True):
            if counts:
                self._pushed[label][output] += 1
                seen.add(label)
            if counts and output == answer:
                self._confirmed[label][output] += 1
                confirmed.add(label)
        self._batches.update(confirmed)
        self._odd = (self._odd - seen) | set(filter(self._is_odd, seen))
        self.is_changed = any(each < reading.classes for each in self._odd)

    def _is_odd(self, label: float) -> bool:
        """The loss confirms one other output for it, and no more, and hardly ever pushes its own."""
        if label < 0 or self._batches[label] < LEAST_BATCHES:
            return False
        rows, pushed = self._confirmed[label], self._pushed[label]
        is_other = len(rows) == 1 and label not in rows and rows.total() >= LEAST_ROWS
        return is_other and pushed[int(label)] < MOST_OWN * pushed.total()

    def applied(self, labels: Tensor) -> Tensor:
        """As numbers of outputs."""
        if not self._odd:
            return labels
        values, places = torch.unique(labels, return_inverse=True)
        return torch.tensor([*map(self._output_of, values.tolist())], device=labels.device)[places]

    def _output_of(self, label: float) -> float:
        """It is -1 for a label that the loss ignores."""
        if not (self.is_changed or label in self._odd):
            return label
        return (self._confirmed.get(label) or self._pushed.get(label) or Counter([-1])).most_common(1)[0][0]
