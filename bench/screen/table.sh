#!/bin/bash
# The rows of the table in docs/results.md, on 32 idle cores: table.sh main|others [OLD_CHECKOUT]
# `main` takes all cores. The `others` run side by side, each on cores of its own.
cd "$(dirname "$0")/../.." || exit
old=${2:+--old $2} logs=$(mktemp -d) failed=0

row() {
  local name=$1 cores=$2
  shift 2
  SECONDS=0
  taskset -c "$cores" timeout "${LIMIT_S:-840}" .venv/bin/python bench/screen/overhead.py --warm 2 "$@" $ARGS \
    >"$logs/$name" 2>"$logs/$name.err" || { echo "$name failed:"; grep -E '^[a-z ]+ [0-9. ]+$|Error' "$logs/$name.err" | tail -n 2 | cut -c -150; } >>"$logs/$name"
  echo " took $SECONDS s" >>"$logs/$name"
}

# Without these instructions bfloat16 is many times slower than float32.
grep -q avx512_bf16 /proc/cpuinfo && narrow=bfloat16 || narrow=float32
small=(--dtype float32 --modes eager --threads 4)
if [ "$1" = main ]; then
  row main 0-31 --dtype float32 --threads 16 --rounds 2 --brief $old
else
  row 1-small 0-7 "${small[@]}" --width 1024 --layers 2 --rows 1 --length 1024 --rounds 6 $old &
  row 2-experts 8-15 "${small[@]}" --model moe --width 1280 --rounds 2 --brief $old &
  row 3-ddp 16-23 "${small[@]}" --parallel ddp --width 1536 --layers 3 --rows 1 --length 1024 --rounds 3 --brief $old &
  row 4-one-of-256 24-27 --dtype $narrow --pretend 256 --threads 4 --width 2048 --rows 1 --length 2048 --rounds 3 &
  # Nothing was tuned to this one.
  row 5-untuned 28-31 --dtype $narrow --threads 2 --width 1152 --layers 2 --rows 2 --length 320 --micro-batches 2 \
    --no-recompute --rounds 3 --brief $old &
  wait
fi
echo "bfloat16 rows ran in $narrow"
grep -hm1 '^% added' "$logs"/*.err | head -n 1
for each in "$logs"/*; do [[ $each = *.err ]] || cat "$each"; done
grep -q ' failed:$' "$logs"/* && failed=1
rm -r "$logs"
exit $failed
