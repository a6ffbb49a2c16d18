#!/usr/bin/env bash
# Shows that the tests can fail. Each patch here plants one bug, in a build overlay and never in the
# tree. Its header names the tests that must notice, and what they must say:
#
#     Test: PACKAGE PATTERN       (one or more)
#     Says: EXTENDED-REGEX
#
# Usage: tests/mutants/run.sh [PATCH...]
set -euo pipefail
cd "$(dirname "$0")/../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
(($#)) || set -- tests/mutants/*.patch

survivors=0
for mutant in "$@"; do
    replace=
    for file in $(sed -n 's|^+++ b/||p' "$mutant"); do
        mkdir -p "$work/$(dirname "$file")"
        cp "$file" "$work/$file"
        replace+="${replace:+,}\"$PWD/$file\": \"$work/$file\""
    done
    echo "{\"Replace\": {$replace}}" >"$work/overlay.json"
    patch -s -p1 -d "$work" <"$mutant" || { echo "$mutant no longer applies; make it again"; exit 1; }
    says=$(sed -n 's/^Says: //p' "$mutant")
    while read -r package pattern; do
        # A build error, or a failure for some other reason, does not count as noticing.
        if ! go test -overlay "$work/overlay.json" -count=1 -run "$pattern" "$package" >"$work/log" 2>&1 </dev/null &&
            said=$(grep -Em1 "$says" "$work/log"); then
            echo "caught   $(basename "$mutant" .patch) by $pattern:" "${said#"${said%%[! ]*}"}"
        else
            echo "SURVIVED $(basename "$mutant" .patch) under $pattern"
            tail -n 20 "$work/log"
            survivors=$((survivors + 1))
        fi
    done < <(sed -n 's/^Test: //p' "$mutant")
done
((survivors == 0))
