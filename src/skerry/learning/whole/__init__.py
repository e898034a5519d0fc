"""What joins the arithmetic of `skerry.whole` to a member's model and rows."""
