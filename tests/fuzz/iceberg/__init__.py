"""Iceberg tables with random histories, which must equal what their writer reads.

scripts/python -m tests.fuzz.iceberg --writer pyiceberg --histories 1000
scripts/python -m tests.fuzz.iceberg --writer spark --histories 100    # needs Java 17 and Maven
"""
