# A draft was kept although its initial weights had changed

**Found by** an independent test of the change that keeps a draft while rows grow, which caused it.

**How it showed.** A backbone's file outside the project was replaced before the start. `provision` wrote the old plan again, and `doctor` then asked for another `provision`.

**Cause.** The draft was compared with a plan that was made from the draft's own layout and digest.

**Fix.** A draft is kept only if the model passes the checks that a site would make against it.

**Test.** `tests/ops/test_draft_models.py`.
