"""`skerry.read_rows`: from Parquet, CSV and NumPy files to rows that can be read in any order."""
