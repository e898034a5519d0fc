"""What one faulty site costs a fleet, and whether sound ones are left alone: journal/one-faulty-site.md."""
