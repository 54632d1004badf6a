"""Joins that are made to mislead a sample, each from a seed, and their regret.

Regret is a case's adaptive time over that of its best join order. Every order is written out and
run without adaptation, with true statistics.
"""
