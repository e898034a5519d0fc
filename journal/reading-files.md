# Reading files that do not fit in memory

**Decision:** copy the rows once into fixed-size records, and read those at random.

Logs are in time order, so one fault fills long stretches of a file. CSV cannot be read at a row, and Parquet only a row
group at a time. A shuffle window would leave a site on one class for thousands of steps, and resuming would have to
rebuild the window. Counting rows and labels needs a full pass over a CSV file anyway. That pass now writes the copy, which
makes the shuffle exact and the position a step count. The price is a second copy on disk. The window was not built.
The timings are in `docs/workloads.md`.

Of 67 spreadsheet-style variants of one CSV file, one was misread in silence: with its columns in another order it gave
other features, and no site can see another's header. So `features=` is now required unless the columns are in the order
of their names.
