# Cordoning from the shipped image

**Problem.** The hook that cordons a node is a shell script around `kubectl`. The image has neither, and the chart's account could not patch a node. So cordoning did not work as shipped.

| option | result |
|---|---|
| Add a shell and `kubectl` to the image | Two more programs to keep patched, in the pod that holds the ledger's key |
| client-go | Dozens of modules in every wheel, for one request |
| **`serve --cordon`: one PATCH with the pod's token** | Chosen. 30 lines, which share the webhook's delivery and the hourly limit |

It is off in the chart, since the role lets the service patch any node.

**Tried** against kube-apiserver 1.34.3 with RBAC. It accepted the chart and the example's job. With the chart's account the hook cordoned the named node and no other, and a host that is no node gave 404, which is tried again.
No kubelet ran, so no pod has started.

**Tried again from end to end,** with `helm install`, the controller manager and the scheduler, on five made-up nodes. The example's pods were placed on h0 to h3. One `serve --cordon`,
outside any pod but with the chart's account, named a chip of h2 in a synthetic drill and cordoned only h2. Once the pods were marked as failed, their replacements went to h0, h1, h3 and h4. There was still no kubelet.
