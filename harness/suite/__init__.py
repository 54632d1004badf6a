"""What `scripts/test` runs. Only `schedule`, a pytest plugin, needs more than Python itself.

cache      builds and data that outlive a checkout
steps      commands that run side by side, and their report
durations  how long each Python test takes, and the batches that are made of that
schedule   hands those batches to pytest's processes
changed    the tests that an edit most likely affects
"""
