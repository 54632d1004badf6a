"""Clients write and read stored tables, while nodes fail and disks are emptied or rolled back.

Every write adds one batch: the numbers 1 to `size`, under a number that no other write has. A read
sums up each batch that it sees, so it shows any row that is lost or doubled, and any write in part.
"""
