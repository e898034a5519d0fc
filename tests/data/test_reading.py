import os
import pickle
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet
import pytest
import torch

from skerry import read_rows
from skerry.data.batches import shuffled
from skerry.errors import BadInput

ROWS = 9000
FEATURES = np.stack([np.arange(ROWS), np.random.default_rng(0).normal(size=ROWS)], 1).astype(np.float32)
LABELS = np.arange(ROWS) // 3000  # sorted, as a log would be
TABLE = pa.table({"x2": FEATURES[:, 0], "label": LABELS, "x10": FEATURES[:, 1]})
CLEAN = "draw,heat,label\n1.5,20,0\n-2,30.25,2\n"


def everything(rows):
    return [values.tolist() for values in rows.take(torch.arange(len(rows)))]


def several_files(folder):
    (folder / "later").mkdir()
    (folder / "._a.csv").write_bytes(b"\0\5")
    pyarrow.csv.write_csv(TABLE[:4000], folder / "a.csv")
    pyarrow.parquet.write_table(TABLE[4000:].select(["x10", "label", "x2"]), folder / "later" / "b.parquet")


def npy_pair(folder):
    np.save(folder / "readings.npy", np.asfortranarray(FEATURES))
    np.save(folder / "label.npy", LABELS)


WRITERS = {
    "parquet": lambda folder: pyarrow.parquet.write_table(TABLE, folder / "a.parquet", row_group_size=5000),
    "lists": lambda folder: pyarrow.parquet.write_table(
        pa.table({"x": list(FEATURES), "label": LABELS}), folder / "a.pq"
    ),
    "csv": lambda folder: pyarrow.csv.write_csv(TABLE, folder / "a.csv"),
    "npz": lambda folder: np.savez_compressed(folder / "a.npz", x=FEATURES, label=LABELS),
    "records": lambda folder: np.save(folder / "a.npy", np.rec.fromarrays([*FEATURES.T, LABELS], names="a,b,label")),
    "npy pair": npy_pair,
    "several files": several_files,
}


@pytest.mark.parametrize("form", WRITERS)
def test_every_form_gives_the_same_rows(tmp_path, form):
    WRITERS[form](tmp_path)
    for source in (tmp_path, f"{tmp_path}/**/*.*"):
        rows = read_rows(source)
        assert everything(rows) == [FEATURES.tolist(), LABELS.tolist()]
        assert rows.label_counts().tolist() == [3000] * 3


def test_sorted_files_are_mixed_and_resume_at_the_right_row(tmp_path):
    several_files(tmp_path)
    stream = shuffled(read_rows(tmp_path), 60, [1])
    batches = [next(stream) for _ in range(150)]
    assert all(len(labels.unique()) == 3 for _, labels in batches)
    assert sorted(row for features, _ in batches for row in features[:, 0].tolist()) == list(range(ROWS))
    restarted = pickle.loads(pickle.dumps(read_rows(tmp_path)))
    assert torch.equal(next(shuffled(restarted, 60, [1], start=77))[0], batches[77][0])
    assert next(iter(torch.utils.data.DataLoader(restarted, 2)))[0].tolist() == FEATURES[:2].tolist()


def test_a_flipped_bit_in_the_copy_changes_no_row(tmp_path):
    (path := tmp_path / "a.csv").write_text(CLEAN)
    sound = everything(read_rows(path))
    [copy] = Path(os.environ["XDG_CACHE_HOME"]).glob("skerry/*/*")
    whole = copy.read_bytes()
    for place in range(0, len(whole), 3):
        copy.write_bytes(whole[:place] + bytes([whole[place] ^ 1 << place % 8]) + whole[place + 1 :])
        assert everything(read_rows(path)) == sound


def test_the_copy_is_kept_until_it_is_stale_or_damaged(tmp_path):
    path = tmp_path / "a.csv"
    path.write_text(CLEAN)
    first = read_rows(path)
    [copy] = Path(os.environ["XDG_CACHE_HOME"]).glob("skerry/*/*")
    inode = copy.stat().st_ino
    assert (len(read_rows(path)), copy.stat().st_ino) == (2, inode)
    path.write_text(CLEAN + "3,4,1\n")
    assert everything(read_rows(path))[1] == [0, 2, 1]
    assert everything(first)[1] == [0, 2]
    copy.write_bytes(copy.read_bytes()[:30])
    assert len(read_rows(path)) == 3
    assert list(Path(os.environ["XDG_CACHE_HOME"]).glob("skerry/*/*")) == [copy]


@pytest.mark.parametrize(
    ("text", "options"),
    [
        ("\ufeff" + CLEAN.replace("\n", "\r\n"), {}),
        (CLEAN.replace(",", ";").replace(".", ","), {"decimal": ","}),
        (CLEAN.replace(",", "\t").upper().strip(), {}),
        ("Export of May\n\n" + CLEAN.replace(",", " , ") + ",,\n  \n", {}),
        (',draw,heat,label,\n0,"1.5",2E1,0.0,\n1,-2,+30.25,2.0,\n', {}),
        (
            "label,when,heat,draw\nOK,May,20,1.5\n Worn,June,30.25,-2\n",
            {"features": ["Draw", "heat"], "classes": ["ok", "hot", "worn"]},
        ),
    ],
)
def test_a_spreadsheets_csv_gives_the_clean_rows(tmp_path, text, options):
    (tmp_path / "a.csv").write_text(text)
    assert everything(read_rows(tmp_path, **options)) == [[[1.5, 20], [-2, 30.25]], [0, 2]]


def test_grouped_digits_keep_their_value_once_the_decimal_mark_is_given(tmp_path):
    (tmp_path / "a.csv").write_text("a;label\n1.234;0\n1.234,5;1\n")
    assert everything(read_rows(tmp_path, decimal=","))[0] == [[1234], [1234.5]]


def test_a_folder_without_any_data_file_is_bad_input(tmp_path):
    with pytest.raises(BadInput, match="no Parquet, CSV or NumPy file"):
        read_rows(tmp_path)


@pytest.mark.parametrize(
    ("text", "options", "message"),
    [
        (CLEAN.replace("30.25", ""), {}, 'data row 2, column "heat": the cell is empty'),
        (CLEAN.replace("30.25", "NaN"), {}, "data row 2.* not finite"),
        (CLEAN.replace("30.25", "1e39"), {}, "not finite"),
        (CLEAN.replace(",", ";").replace(".", ","), {}, 'Pass decimal=","'),
        ("a;label\n1.23;0\n", {"decimal": ","}, "not a plain number"),
        (CLEAN.replace(",2\n", ",worn\n"), {}, "the cell is not a number. List every class"),
        (CLEAN.replace(",2\n", ",2.5\n"), {}, "regression=True"),
        (CLEAN, {"classes": ["0", "1"]}, "row 2.* is not one of the classes"),
        (CLEAN.replace("draw", "speed"), {}, r"passing features=\['speed', 'heat'\]"),
        (CLEAN, {"label": "fault"}, 'no column "fault" in any header'),
        (CLEAN, {"features": ["wind"]}, 'no column "wind"'),
        (CLEAN, {"dtype": "int64"}, "does not fit in int64"),
        (CLEAN.replace("heat", "draw"), {}, "appears twice"),
        (CLEAN + "1,2\n", {}, "Expected 3 columns, got 2"),
        ("draw,label\n", {}, "no rows"),
        (CLEAN.encode("utf-16"), {}, 'encoding="utf-16"'),
    ],
)
def test_a_bad_csv_names_its_cause(tmp_path, text, options, message):
    (tmp_path / "a.csv").write_bytes(text if isinstance(text, bytes) else text.encode())
    with pytest.raises(BadInput, match=message):
        read_rows(tmp_path, **options)


@pytest.mark.parametrize("name", ["a.parquet", "a.npy", "a.npz"])
def test_a_folder_without_a_readable_file_is_bad_input(tmp_path, name):
    (tmp_path / name).write_text(CLEAN)
    with pytest.raises(BadInput, match=f"{name}: cannot be read"):
        read_rows(tmp_path)


def test_rows_without_a_label_can_be_loaded_one_by_one(tmp_path):
    (tmp_path / "a.csv").write_text(CLEAN)
    rows = read_rows(tmp_path, None, features=["draw", "heat"])
    (batch,) = torch.utils.data.DataLoader(rows, 2)
    assert [part.tolist() for part in batch] == everything(rows) == [[[1.5, 20], [-2, 30.25]]]
