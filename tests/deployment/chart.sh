#!/bin/bash
# Renders the chart, validates it against Kubernetes' schemas, and checks its flags against the command's.
set -euo pipefail
chart=deploy/helm/replayaudit rendered=build/chart.yaml
mkdir -p build
helm lint --strict $chart
for values in service.nodes=3 'service.nodes=5,service.cordon=true,service.flags={--silent-after=1m},agent.volumes[0].name=runs,agent.volumes[0].hostPath.path=/runs'; do
    helm template audit $chart --set "$values" >$rendered
    kubernetes-validate --strict $rendered
    for verb in serve agent; do
        sed -n "/^ *- $verb\$/,/:\( \|\$\)/s/^ *- \"\?\(--[^\"]*\)\"\?\$/\1/p" $rendered | xargs --verbose bin/replayaudit $verb --help >/dev/null
    done
done
kubernetes-validate --strict examples/kubernetes/*.yaml
