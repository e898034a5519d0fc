# Wrong clocks won by being installed first

**Found by** an independent test of the record of requests.

**How it showed.** Two clocks of five were a day behind, and a right one started last. Four sites waited for the start all through training, and were excluded.

**Cause.** The first four read two against two, and nothing made them read again when the fifth came.

**Fix.** Unless most of the whole cell agreed with its reading, a site reads again once a member is up whom that reading lacked.

Clocks that are ahead needed [a fix of their own](bug-clocks-ahead-begin-the-merge.md).

**Test.** `test_wrong_clocks_do_not_win_by_being_installed_first`.

**Cost.** Nothing where clocks agree.
