# A dozen `status` calls left `fetch` no bytes

**Found by** an independent test of the operator's tools, at ea43cdd.

**How it showed.** Four finished sites on IPv6, with a budget of 400 kB and no fault. After 13 looks, `fetch` got 3 of 32 pieces, however often it was run. The model was safe at the sites.

**Cause.** The observer's first download of a file may take bytes that are otherwise kept for latecomers. All that it had been sent since the file was written counted against that download, looks included.

**Fix.** The count begins when the observer first asks for a piece of the result (`Ledger.begin_download`).

**Test.** `test_looks_do_not_use_up_the_observers_first_download_and_it_gets_only_one`.

**Cost.** After many looks, that download can leave a latecomer fewer bytes. Looks between a download that was cut off and its second try still count against it, until the site restarts.
