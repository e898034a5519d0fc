# Bug 45: the manual said what the code does not do

**Found by** a reading of the manual at edf8ae2, and of each page against the code at 105ad6b.

**How it showed.** The second reading found:

- Promise 3 did not say that no step counts twice, and promise 5 did not state the 2 points.
- A run without `steps` was given 256 to 1,024 rounds, and the starter project plans 152.
- A loop was said to withhold 8% to 16% of its rows. A large site withholds far fewer.
- Schedulers are stretched only in a run without `steps`.
- A site stops answering `status` at three quarters of its allowance, and not at all of it.
- The plan pays 17 MB a month for Nebula's keepalives, and not 14.
- The README's picture was of a merge without aligning. It is now of `skerry demo` on one core, so its times are long.

**Cause.** Figures were copied from the code, which then changed.

**Fix.** Those pages. How a contribution evens out decay moved from the guarantees to the formats.

**Tests.** `tests/ops/test_reference.py` holds the names of commands, options and keys, and `test_scada_page.py` runs that page. Nothing holds the
other statements, and measured figures were not measured again.
