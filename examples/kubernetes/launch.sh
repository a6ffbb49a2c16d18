#!/bin/sh
# Runs job.yaml on the nodes that the supervisor has chosen, and ends as it does. The job goes if the supervisor's pod does.
set -eu
job=train-$(od -An -N4 -tx4 /dev/urandom | tr -d ' ') nodes=$(echo "$REPLAYAUDIT_HOSTS" | awk -F, '{print NF}')
file=$(mktemp)
trap 'kubectl delete job "$job" --cascade=foreground --ignore-not-found; rm "$file"' EXIT
trap 'exit 143' TERM

# A term of matchFields takes one name, and a pod needs to meet only one term.
terms=$(echo "$REPLAYAUDIT_HOSTS" | sed 's/[^,]*/{matchFields: [{key: metadata.name, operator: In, values: ["&"]}]}/g')
kubectl patch --local -f "$(dirname "$0")/job.yaml" --type merge -o yaml -p "
metadata: {name: $job, ownerReferences: [{apiVersion: v1, kind: Pod, name: $POD, uid: '$POD_UID'}]}
spec:
  completions: $nodes
  parallelism: $nodes
  template: {spec: {affinity: {nodeAffinity: {requiredDuringSchedulingIgnoredDuringExecution: {nodeSelectorTerms: [$terms]}}}}}
" >"$file"
set -- "JOB=$job" "NODES=$nodes"
for name in $(env | sed -n 's/^\(REPLAYAUDIT_[A-Z_]*\)=.*/\1/p'); do
    set -- "$@" "$name=$(printenv "$name")"
done
kubectl set env --local -f "$file" -o yaml "$@" | kubectl create -f -

while sleep 2; do
    case $(kubectl get job "$job" -o 'jsonpath={.status.conditions[?(@.status=="True")].type}' || true) in
    *Complete*) exit 0 ;;
    *Failed*) exit 1 ;;
    esac
done
