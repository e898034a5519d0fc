"""Contributions on their keepers' disks.

placement     choosing a contribution's keepers
dealing       a second disk for each piece, where bytes do not reach for keepers
copies        being a keeper
copy          one contribution's holders, and whom to ask for each piece
send_policy   what a holder sends when its bytes are short
sender        that policy, applied to this site
"""
