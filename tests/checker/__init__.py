"""Checks the promises from outside: clients query a real cluster while its nodes fail.

workload  the queries, lies and settings that a seed draws
clients   send them, and write down all that comes back
nemesis   decides which fault strikes which node, and when
faults    what each fault does, and how it ends
network   real partitions, in a network namespace of the checker's own
history   reads the system tables
record    all that was seen in one run
judge     holds a record against each promise
report    says what a run did
run       puts these together
command   gives a scenario its command line
several   what changes with several coordinators

More scenarios stand on these: `writes` for stored tables, `writes.keys` for their keys,
`writes.transactions` for several statements that commit together,
`takeover` for coordinators, `operators` for grouping and sorting, `surprises` for pivots that
counts cause, and `hostile` for statements that attack the workers. `everything` runs them all.

A seed fixes the queries and the faults, but not how they interleave.
"""
