"""Several coordinators, which are killed, paused and cut off while their database is restarted.

Clients send the first scenario's queries. Two in three use `pivotwell sql`, which must print one
unbroken answer. The others speak PostgreSQL's protocol, and must end in an explicit error.
"""
