# Reading what people type

## The problem

A misread unit is silent and expensive: "800 Mb" taken as megabytes lets every site send eight times what was meant.
pydantic's `ByteSize` reads it that way, and its `timedelta` rejects "72h". So the units have parsers of their own, and
pydantic checks the rest.

## The rule

A spelling is accepted if it has one likely meaning where it stands, and otherwise refused with both meanings.

| Spelling | Decision | Why |
| --- | --- | --- |
| `1 gb` as a size | Bytes | All in lower case says nothing about bits, and budgets are quoted in bytes |
| `800 Mb` as a size | Refused | The writer did use capitals, and it reads as bits |
| `2 mbps`, `2 Mb/s` | Bits | The convention for links |
| `2 mb/s`, `2 MBPS` | Refused | Case no longer tells |
| `1,5 GB` | 1.5 | Spreadsheets that save with semicolons write decimal commas |
| `1,500 MB` | Refused | 1,500 or 1.5 |
| `1.500 MB` | 1.5 | `1.200s` must work, and a budget 1,000 times too small is refused by the planner |

The roster's delimiter is whichever one yields a header cell called `name`. That also skips titles and `sep=;` lines,
and cannot be misled by decimal commas, as counting characters could. Unknown columns are ignored, since real sheets have
notes, unless they resemble a known one that is missing: a silently ignored `budjet` would overspend.

## Checked

81 variants of a roster and a fleet file, as spreadsheets and editors save them, found two things worth changing. A region
in another letter case was a new region, which would have put keepers together; regions now fold case. And
`steps = "2048"` was refused. One misreading remains: in a roster pasted with a Markdown fence, the closing fence becomes a
site without an address, which `provision` then refuses by name.
