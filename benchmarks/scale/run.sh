#!/bin/bash
# One machine's part in the scale benchmark, all in the background. Any launcher can call it.
#
#   run.sh PROGRAM CERTIFICATES DIR OUT worker COORDINATOR_HOST OWN_HOST
#   run.sh PROGRAM CERTIFICATES DIR OUT coordinator OPTION... STEP...
#   run.sh PROGRAM CERTIFICATES DIR OUT steps OPTION... STEP...    more steps, in the foreground
#
# The options and steps are those of `python -m benchmarks.scale`, and its results go to
# OUT/results.jsonl. A worker first takes part in the step `machines`, so that must come first. DIR
# keeps the node's files, and its process id in DIR/pid. Called again, it brings a worker back.
# Set TOTALS_PROGRAM to the absolute path of the example `totals`, on every machine or on none.
set -eu
program=$(realpath "$1") certificates=$(realpath "$2") dir=$(realpath -m "$3") out=$(realpath -m "$4")
role=$5
shift 5
cd "$(dirname "$0")/../.."
ulimit -n "$(ulimit -Hn)"
mkdir -p "$dir" "$out"

start() {
    "$program" "$role" --certificates "$certificates" --dir "$dir/$role" "$@" >>"$out/$role.log" 2>&1 &
    echo $! >"$dir/pid"
}

case $role in
worker)
    (
        if [ ! -e "$dir/pid" ]; then
            python3 benchmarks/scale/probe.py "$1" "$2" || [ $? != 3 ] || exit
        fi
        start --listen 0.0.0.0:7001 --coordinator "$1:5436" --advertise "$2:7001" --name "$2"
    ) >>"$out/probe.log" 2>&1 &
    ;;
coordinator)
    start --listen 0.0.0.0:5436 --catalog "$dir/catalog.db"
    python3 -m benchmarks.scale --coordinator-pid $! --out "$out/results.jsonl" "$@" >"$out/steps.log" 2>&1 &
    echo $! >"$dir/steps.pid"
    ;;
steps)
    python3 -m benchmarks.scale --coordinator-pid "$(cat "$dir/pid")" --out "$out/results.jsonl" "$@" >>"$out/steps.log" 2>&1
    ;;
*) echo "the role is coordinator, worker or steps" >&2 && exit 2 ;;
esac
