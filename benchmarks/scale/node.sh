#!/bin/sh
# Starts one node of the scale benchmark in the background. Any launcher can call it.
#
#   node.sh PROGRAM CERTIFICATES DIR LOG coordinator
#   node.sh PROGRAM CERTIFICATES DIR LOG worker COORDINATOR_HOST OWN_HOST
#
# DIR keeps the node's files, and its process id in DIR/pid. Called again, it brings the node back.
set -eu
program=$1 certificates=$2 dir=$3 log=$4 role=$5
case $role in
coordinator) set -- --listen 0.0.0.0:5436 --catalog "$dir/catalog.db" ;;
worker) set -- --listen 0.0.0.0:7001 --coordinator "$6:5436" --advertise "$7:7001" --name "$7" ;;
*) echo "the role is coordinator or worker" >&2 && exit 2 ;;
esac
mkdir -p "$dir"
"$program" "$role" --certificates "$certificates" --dir "$dir/$role" "$@" >>"$log" 2>&1 &
echo $! >"$dir/pid"
