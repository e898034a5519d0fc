"""Files as loggers and SCADA systems write them: each gives its rows, or a refusal whose advice works."""

import ast
import bz2
import gzip
import lzma
import re
import subprocess
import sys
import zipfile

import pyarrow as pa
import pyarrow.parquet
import pytest
import torch

from skerry import read_rows
from skerry.errors import BadInput

HEADER, BODY = "rpm,temp,fault\n", "1500,60,0\n980,61.5,1\n"
ROWS = [[[1500, 60], [980, 61.5]], [0, 1]]
TOA5 = (
    '"TOA5","WTG01","CR1000"\r\n"TIMESTAMP","rpm","temp","fault"\r\n"TS","rpm","Deg C",""\r\n"","Avg","Avg","Smp"\r\n'
)
NOTED = "rpm,temp,fault,note\n"


def read(tmp_path, content, name="a.csv", **options):
    (tmp_path / name).write_bytes(content if isinstance(content, bytes) else content.encode())
    return read_rows(tmp_path / name, **{"label": "fault", "features": ["rpm", "temp"]} | options)


def everything(rows):
    return [values.tolist() for values in rows.take(torch.arange(len(rows)))]


@pytest.mark.parametrize(
    ("text", "note"),
    [
        (HEADER + "1/min,°C,-\n" + BODY, "taken as units: 1"),
        (HEADER + "-,-,\n" + BODY, "taken as units: 1"),
        (HEADER + "1/min,°C,1\n" + BODY, "taken as units: 1"),
        (TOA5 + '"2027-01-01",1500,60,0\r\n' + TOA5 + '"2027-01-02",980,61.5,1\r\n', "repeated header lines"),
        ("# meta: x\n" * 40 + "# columns: rpm,temp,fault\n" + HEADER + BODY, "lines above a header, left out: 41"),
        ("# export\n# " + HEADER + BODY, "lines above a header, left out: 1"),
        (HEADER + "1500,60,0\n\ufeff" + HEADER + "980,61.5,1\n", "repeated header lines, left out: 1"),
        (HEADER + BODY + "1501,6", "half-written"),
        (HEADER + BODY + "1501,6,", "half-written"),
        (HEADER + BODY + '1501,6,"1', "half-written"),
        (HEADER + BODY + "\0\0\0", None),
        (HEADER + BODY.strip(), "without a line break"),
        (HEADER + BODY.replace("\n", ",\n"), None),
        (HEADER + "1500,60,False\n980,61.5,TRUE\n", None),
        (NOTED + '1500,60,0,"two, long\nlines with ""quotes"""\n980,61.5,1,5" pipe\n', None),
        ("rpm;temp;fault\n1500.000;60.000;0\n980.000;61.500;1\n", None),
    ],
)
def test_an_export_gives_its_rows_and_says_what_was_left_out(tmp_path, text, note, caplog):
    rows = read(tmp_path, text)
    assert everything(rows) == ROWS
    assert note in caplog.text if note else rows.notes == []


def parquet(**columns):
    sink = pa.BufferOutputStream()
    pyarrow.parquet.write_table(pa.table(columns), sink)
    return sink.getvalue().to_pybytes()


@pytest.mark.parametrize(
    ("name", "content", "options"),
    [
        ("a.csv", "rpm,temp,oil °C,fault\n1500,60,1,0\n980,61.5,1,1\n".encode("cp1252"), {}),
        ("a.csv", (HEADER + BODY).replace(",", "\t").encode("utf-16"), {}),
        ("a.csv", HEADER + "1501,,1\n" + BODY + "1,NAN,0\n2,3,\n", {}),
        ("a.csv", HEADER + "1500,60,0\n1501,6\n980,61.5,1\n", {}),
        ("a.csv", "rpm;temp;fault\n1.500;60;0\n980;61,5;1\n", {}),
        ("a.csv", "at,turbine,rpm,temp,fault\n2027-01-01,A,1500,60,0\n2027-01-02,A,980,61.5,1\n", {"features": None}),
        ("a.csv", "at,rpm,temp,fault\n13.01.2027 0:10,980,61.5,1\n02.01.2027 0:00,1500,60,0\n", {"time": "at"}),
        ("a.csv", "at,rpm,temp,fault\n1-Feb-27 0:10,980,61.5,1\n2-Jan-27 0:00,1500,60,0\n", {"time": "at"}),
        ("a.parquet", parquet(rpm=[1500, None, 980], temp=[60, 1, 61.5], fault=[0, 0, 1]), {}),
    ],
)
def test_the_advice_of_a_refusal_works(tmp_path, name, content, options):
    with pytest.raises(BadInput) as refusal:
        read(tmp_path, content, name, **options)
    argument, value = re.search(r'(\w+)=("[^"]*"|\[.*\])', str(refusal.value)).groups()
    assert everything(read(tmp_path, content, name, **options | {argument: ast.literal_eval(value)})) == ROWS


@pytest.mark.parametrize("rows_between", [1, 500])
@pytest.mark.parametrize("ending", ["", '1,2,0,5"\n', '1,2,0,"other\n'])
def test_a_stray_quote_swallows_no_row(tmp_path, rows_between, ending):
    text = NOTED + '1,2,0,ok\n1,2,0,"bearing noise\n' + "1,2,0,ok\n" * rows_between + ending
    with pytest.raises(BadInput, match="line 3: a quote is left open"):
        read(tmp_path, text, missing="drop")


def test_quoted_lines_may_span_blocks(tmp_path):
    text = NOTED + "".join(f'{row},2,0,"a\nlong\nnote"\n' for row in range(1000))
    assert [features[0] for features in everything(read(tmp_path, text))[0]] == list(range(1000))


@pytest.mark.parametrize(
    ("name", "content", "options"),
    [
        ("a.csv", HEADER + BODY + "1,ZQZQZQ,0\n", {}),
        ("a.csv", HEADER + BODY + "1,2,ZQZQZQ\n", {"classes": ["0", "1"]}),
        ("a.csv", HEADER + BODY + "ZQZQZQ,2\n", {}),
        ("a.csv", HEADER + BODY + '1,"ZQZQZQ\n', {}),
        ("a.csv", "ZQZQZQ,1\n" + BODY, {}),
        ("a.csv", "ZQZQZQ,1,2\n" + BODY, {"label": None, "features": None}),
        ("a.csv", "at," + HEADER + "ZQZQZQ,1,2,0\n", {"time": "at"}),
        ("a.npy", "ZQZQZQ" * 9, {}),
        ("a.csv.gz", "ZQZQZQ", {}),
    ],
)
def test_no_message_quotes_a_row(tmp_path, name, content, options):
    with pytest.raises(BadInput) as refusal:
        read(tmp_path, content, name, **options)
    assert "zq" not in str(refusal.value).replace(str(tmp_path), "").lower()
    assert refusal.value.__cause__ is None


def test_all_of_a_folders_files_are_read(tmp_path):
    text = (HEADER + BODY).encode()
    (tmp_path / "old").mkdir()
    contents = {"a.csv.gz": gzip.compress(text), "b.csv.bz2": bz2.compress(text), "old/c.CSV.xz": lzma.compress(text)}
    contents |= {"d.csv.zst": pa.compress(text, "zstd", asbytes=True), "e.dat": text, "f.csv.1": text, "g.csv": b""}
    contents["h.parquet.gz"] = gzip.compress(parquet(rpm=[1500, 980], temp=[60, 61.5], fault=[0, 1]))
    for name, content in (contents | {"_SUCCESS": b"", ".i.csv": text}).items():
        (tmp_path / name).write_bytes(content)
    with zipfile.ZipFile(tmp_path / "j.zip", "w") as archive:
        archive.writestr("1.csv", text)
        archive.writestr("may/2.csv", text)
    rows = read_rows(tmp_path, "fault")
    assert everything(rows) == [ROWS[0] * 9, ROWS[1] * 9]
    assert rows.notes == ["hidden files and folders, not read: 1 (.i.csv)", "empty files: 1 (g.csv)"]


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("notes.txt", b"Ring Anna"),
        ("b.xlsx", b"PK"),
        ("b.csv.gz", gzip.compress((HEADER + BODY * 99).encode(), mtime=0)[:-9]),
        ("a.csv.gz", gzip.compress((HEADER + BODY).encode(), mtime=0)),
        ("b.csv", b"rpm,temp,wind,fault\n1,2,3,0\n"),
        ("gone.csv", None),
    ],
)
def test_a_file_that_cannot_be_read_is_refused_by_name(tmp_path, name, content):
    (tmp_path / "a.csv").write_text(HEADER + BODY)
    (tmp_path / name).write_bytes(content) if content else (tmp_path / name).symlink_to("nowhere")
    with pytest.raises(BadInput, match=name):
        read_rows(tmp_path, "fault")


def test_no_label_or_several(tmp_path):
    assert everything(read(tmp_path, HEADER + BODY, label=None)) == ROWS[:1]
    rows = read(tmp_path, HEADER + BODY, label=["rpm", "temp"], features=["fault"], regression=True)
    assert everything(rows) == [[[0], [1]], ROWS[0]]
    assert rows.label_counts() is None


def test_words_sentinels_and_files_without_a_header(tmp_path):
    text = "1500 Run 0  \n-9999 stop 1  \n980 Bad 1  \n"
    options = {"names": ["rpm", "temp", "fault"], "categories": {"temp": ["run", "stop"]}, "missing": "fill"}
    rows = read(tmp_path, text, missing_values=[-9999, "bad"], **options)
    assert everything(rows) == [[[1500, 1, 0], [1500, 0, 1], [980, 0, 1]], [0, 1, 1]]


def test_a_process_exits_cleanly_after_a_refusal(tmp_path):
    (tmp_path / "a.csv").write_text(HEADER + "1,2\n" + BODY * 500_000)
    program = "import skerry, sys; skerry.read_rows(sys.argv[1], 'fault')"
    done = subprocess.run([sys.executable, "-c", program, tmp_path], capture_output=True, text=True, check=False)
    assert (done.returncode, "line 2: Expected 3 columns" in done.stderr) == (1, True)
