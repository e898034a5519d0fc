# `fetch` and `verify` vouched for what they had not seen

**Found by** an independent test that followed the operator's manual for two months, at edf8ae2.

**How it showed.** `fetch` said that it had written February's model, and the file was January's. `verify` passed "every site holds one
model" and "excluded sites are told so" for a site that had answered that it had no model and no outcome.

**Cause.** Any `final.safetensors` with a manifest counted as fetched. `verify` judged only sites that had finished, and counted as unseen
only those that had not answered. Since then it had also begun to excuse silent sites that were excluded, which are the very ones that
promise 4 is about.

**Fix.** `fetch` checks the files that it finds against the plan, their digests and the sites' digest. It fetches a damaged one again,
and refuses another run's, which may be the only copy. It refuses a bundle as `--out`, and names the sites without a model. `verify`
counts those as unseen, and excuses nobody.

A second independent test found one more way: a summary fetched during aligning stood in for a site that had died since. Only the summary of a
site that had finished is now kept.

**Tests.** `tests/ops/test_fetch.py`, and `test_a_site_without_a_model_or_an_answer_to_fetch_passes_nothing`.

**Cost.** While any site is away, the checks that need its word say "not checked", with the verdict for the others. The exit status stays 0.
