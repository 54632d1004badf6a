"""Cycles a row for scan, shuffle, build, probe and aggregate, on stored tables.

    scripts/python -m benchmarks.roofline --scale 10

Each figure is a difference between the processor times of queries whose plans are forced to differ
in one step, so it needs no profiler and no names of functions. It includes the kernel's share.
A row has a key, a decimal and an integer. The key is a 64-bit integer, or a text of 14 characters.

    scan        reading the three columns, and counting their values
    shuffle     a join to a hundred rows by shuffle, less the same by broadcast
    build       a join that builds a large table and probes it a hundred times, less its input
    probe       the same with four matching rows for each built one, less their input and the build
    aggregate   a grouping into five groups, less its scan
    many groups a grouping by the key, with four rows a group and its shuffle, less its scan

Scans and joins end in `count(column)`, which decodes a column and adds almost nothing. If the
engine learns to count values without decoding them, these queries need another ending.

Cycles are processor seconds times --ghz, since virtual machines seldom have a cycle counter. The
range is over the repeats. A difference of noisy times can fall below zero at a small scale.
"""
