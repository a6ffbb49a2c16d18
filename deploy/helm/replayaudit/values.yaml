# Build it from the Dockerfile, and push it to a registry of your own.
image: replayaudit:0.4.0.dev11

service:
  # 3 or 5. It is fixed once the cluster has formed; docs/operations.md says how to add or remove a node.
  nodes: 3
  # A Secret with the files of a node's credential:
  #   kubectl create secret generic replayaudit-node --from-file=secrets/node-replayaudit
  credentialSecret: replayaudit-node
  storage: 20Gi
  # Cordons each named host and lone suspect. Off, as the pods then may change every node. Set it once
  # you want that done unattended. Gain not measured. See journal/bugs/the-chart-cannot-cordon.md.
  cordon: false
  # More flags of `replayaudit serve`, such as --webhook.
  # None by default. cmd/replayaudit/serve.go and hooks.go say what each gains, why it is off and
  # when to give it.
  flags: []
  resources:
    requests: {cpu: "1", memory: 2Gi}

# Give each training job's pods REPLAYAUDIT_RESUME=recommended, so that a pod that is started again
# goes on with its run. See "Kubernetes jobs" in docs/operations.md.
agent:
  enabled: true
  # Folders on each training host. Mount the spool in the job's pods too. The credential is that
  # host's own, so it cannot come from a Secret that all hosts share.
  spool: /var/lib/replayaudit-spool
  credential: /etc/replayaudit/credential
  # The user that trains, who must own both.
  user: 1000
  nodeSelector: {}
  tolerations:
    - operator: Exists
  # The shared storage, mounted where the job has it: agents check checkpoints and ship second spools.
  # Off, as the chart cannot know your storage. Set both if the hosts share one. Gain not measured.
  # See journal/are-the-files-still-there.md and journal/late-and-missing-evidence.md.
  volumes: []
  volumeMounts: []
