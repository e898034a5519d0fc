"""What joins the arithmetic of `skerry.merge.align.whole` to a `member`'s model and rows."""
