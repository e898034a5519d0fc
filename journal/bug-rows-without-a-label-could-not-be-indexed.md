# Rows without a label could not be indexed

**Found by** a new test of turbines' names, and by an independent test of own loops.

**How it showed.** With `label=None`, `rows[0]` and any `DataLoader` over `read_rows` raised "not enough values to unpack".

**Cause.** A table's single row was always taken apart into features and a label.

**Fix.** A row has as many parts as a batch.

**Test.** `test_rows_without_a_label_can_be_loaded_one_by_one`.
