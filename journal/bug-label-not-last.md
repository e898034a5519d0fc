# A row's last part was taken for its label

**Found by** an independent test of users' loops and tasks.

**How it showed.** Rows that end in a time withheld nothing, so all passes were thrown away: 83 for 92. With `{"label": y, "readings": x}`, a whole fault was withheld and had a recall of 0.

**Cause.** The cut took the last part for the class. A time made each row a class of its own, and all of those train.

**Fix.** Whole numbers that mostly occur once are no classes. Every single value of a row that has few levels may be its label, and a cut that lets all of their kinds train is preferred.

**Test.** `test_rows_are_withheld_and_each_fault_trains_though_the_label_is_not_last`.

**Cost.** A Dataset whose last part is large is now read once for its labels too, for at most 30 s.

**Still open.** Flags or several columns of classes are seen only as the last part.
